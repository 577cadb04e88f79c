"""forgeries_given_back.py pair|uneven [control]: a prover claims, delivers junk, and gives the job back 0.3 s later.

pair: three leases at once, and every check takes 2.5 s. No fault.
uneven: one lease at a time, 20 kB. The first coordinator checks in 0.4 s and the others in 2.5 s. The give-back goes to another gateway.
`control` gives nothing back (and sends each delivery until it is answered).
Must hold (B15, P50, docs/leases.md): a give-back cannot overtake a forgery that a majority had first.
"""

from desk import *

PAIR = "pair" in sys.argv


class D(Desk):
    def start(self, n, *flags):
        self.extra["COPPICE_BACKEND"] = f"example={slowed(EXAMPLE, 'checks', 2.5 if PAIR or n else 0.4)}"
        super().start(n, *flags)


L = D(backend=f"example={EXAMPLE}")


async def main():
    operator, me, free, K = L.client("operator"), L.client("forger"), 0, 3 if PAIR else 1
    await L.up()
    registration = actors.registration("kestrel", 4, 0, 600_000, 10, 200)
    registration.profile.system, registration.profile.settings = "example", b""
    assert (await operator.order(register=registration)).answer is not None
    await me.order(stake=500 * actors.STAKE)
    assert (await actors.submit(operator, "kestrel", 0, [b"x"] * 16)).answer

    async def forge(offer, junk):
        request = me.sign(deliver=dict(lease=offer.lease, terms=terms(offer), proof=blob(junk)))
        delivery = L.create_task(me.once(0, "Deliver", request, junk, 20))
        await asyncio.sleep(0.3)
        back = None
        if not CONTROL:
            report = me.sign(give_back=dict(lease=offer.lease))
            while (back := await me.once(2, "Send", report, patience=15)).answer is None and not back.refusal:
                pass
        first = await delivery
        if CONTROL:
            await me.call("Deliver", request, junk)
        await asyncio.sleep(2)
        page = (await me.call("ListAttempts", pb.AttemptsQuery(job=offer.lease.job, **{"from": offer.lease.attempt}))).answer
        return (
            next((kind(it.outcome) for it in page.ended if it.lease == offer.lease), "open"),
            first.refusal,
            back and back.refusal,
        )

    for _ in range(4):
        before = (await me.account()).stake
        L.put("rejections", "")
        await announce(me, K, "example")
        await next_offer(me)
        await announce(me, 0, "example")
        offers = [
            it for it in (await me.call("GetProver", pb.AccountQuery(address=me.address))).answer.assignments if not it.expires_at
        ]
        await asyncio.gather(*(me.call("Send", me.sign(claim=dict(lease=it.lease, terms=terms(it)))) for it in offers))
        ends = await asyncio.gather(*(forge(it, os.urandom(2000 if PAIR else 20000)) for it in offers))
        say(
            ends,
            "rejections by checker:",
            list(collections.Counter((L.folder / "rejections").read_text().split()).values()),
            "slashed",
            before - (await me.account()).stake,
        )
        free += sum(it[0] != "forged" for it in ends)
    return [f"{free} forgeries were not slashed as such"] * bool(free)


L.run(main)
