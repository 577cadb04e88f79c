"""A prover claims a job, delivers junk, and gives the job back while the junk is being checked. Each check takes 0.4 s.

Must hold (promises B15 and P50): a signed proof that a majority found bad costs at least the minimum stake.
With `control` nothing is given back.
"""

from desk import *

L = Desk(backend=f"example={slowed(EXAMPLE, 'checks', 0.4)}")


async def main():
    operator, me, free, cheap = L.client("operator"), L.client("forger"), 0, 0
    await L.up()
    registration = actors.registration("kestrel", 3, 0, 600_000, 10, 200)
    registration.profile.system, registration.profile.settings = "example", b""
    assert (await operator.order(register=registration)).answer is not None
    await me.order(stake=50 * actors.STAKE)
    assert (await actors.submit(operator, "kestrel", 0, [b"x"] * 8)).answer
    for _ in range(8):
        before = (await me.account()).stake
        L.put("rejections", "")
        await announce(me, 1, "example")
        offer, junk = await next_offer(me), os.urandom(2000)
        named, pause = dict(lease=offer.lease, terms=terms(offer)), L.create_task(announce(me, 0, "example"))
        await me.call("Send", me.sign(claim=named))
        delivery = L.create_task(me.call("Deliver", me.sign(deliver=dict(**named, proof=blob(junk))), junk))
        await asyncio.gather(asyncio.sleep(0.012), pause)
        if not CONTROL:
            await me.call("Send", me.sign(give_back=dict(lease=offer.lease)))
        await delivery
        await asyncio.sleep(1)
        page = (await me.call("ListAttempts", pb.AttemptsQuery(job=offer.lease.job, **{"from": offer.lease.attempt}))).answer
        outcome = next((kind(it.outcome) for it in page.ended if it.lease == offer.lease), "open")
        found, lost = len(set((L.folder / "rejections").read_text().split())), before - (await me.account()).stake
        say(f"{found} of 3 coordinators found it bad; the lease is {outcome}; {lost} was slashed")
        free += found > 1 and outcome == "given_back" and not lost
        cheap += found > 1 and outcome == "open"
    if free or cheap:
        return [f"{free} of 8 forgeries that a majority found bad cost nothing, and {cheap} more at most their bond of {offer.bond}"]


L.run(main)
