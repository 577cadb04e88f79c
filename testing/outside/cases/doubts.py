"""doubts.py [none|reboot|wipe|grow|forgotten|forgotten_briefly]: a valid proof is left with one coordinator of three, which is cut off at the time.

With `forgotten`, that coordinator loses its disk and recovers. Then a second gets the proof, and is cut off until after the slash would be due.
Must hold (promise 7): two of three received the proof in time, so the lease is not slashed.
With `forgotten_briefly` the second is back before the last moment to make good. In the other cases that moment is the expiry, as in a late batch.

Otherwise the key that signed it is revoked, so that no other coordinator ever takes it. Then nothing happens, or all reboot,
or another coordinator loses its disk, or two more join. Must hold (promise 13): only a minority had the proof, so the lease is slashed.
"""

from council import *

FAULT = [*sys.argv[1:], "none"][0]
del sys.argv[1:]  # Council would take the first for a port.
L, SLASH_DELAY_MS = Council("doubts", 18800, 3, spare=2, links=True), 2000
IS_FORGOTTEN, MAKE_GOOD_MS = FAULT.startswith("forgotten"), 60_000 * (FAULT == "forgotten_briefly")


async def main():
    operator, owner = L.client("kestrel"), L.client("owner")
    assert (leader := await L.up(slash_delay=SLASH_DELAY_MS, lease_allowance=30_000, make_good=MAKE_GOOD_MS)) is not None
    hot, holder, other = owner.with_hot_key(), (leader + 1) % 3, (leader + 2) % 3
    operator.nodes = owner.nodes = hot.nodes = L.founders
    await operator.order(register=actors.registration("kestrel", 0, 0, 600_000, 5, 200))
    await owner.order(stake=20 * actors.STAKE)
    await owner.order(authorize=dict(address=hot.address))
    await hot.call("Send", hot.sign(announce=dict(serial=1, slots=1, systems=["stand-in"])))
    assert (await actors.submit(operator, "kestrel", 0, [b"a"])).answer
    while not (offers := (await owner.call("GetProver", pb.AccountQuery(address=owner.address))).answer.assignments):
        await asyncio.sleep(0.1)
    lease, proof = offers[0].lease, prove(offers[0].task)
    expiry = (await hot.call("Send", hot.sign(claim=dict(lease=lease)), node=holder)).answer.leased.expires_at
    delivery = hot.sign(deliver=dict(lease=lease, proof=blob(proof)))

    async def attempts():
        return (await owner.call("ListAttempts", pb.AttemptsQuery(job=lease.job))).answer

    async def until_cut():
        wanted, in_force = (L.folder / "cuts").read_text(), L.folder / "cuts-in-force"
        assert await L.until(30, lambda: in_force.exists() and in_force.read_text() == wanted), "the proxies have not cut the links"

    async def leave_with(n):
        L.isolate([n])
        await until_cut()
        await hot.once(n, "Deliver", delivery, proof, 0.5)

    async def lose_disk(n):
        L.reboot(n)
        await L.copy(None, f"n{n}/data")
        L.start(n)

    await leave_with(holder)
    if IS_FORGOTTEN:
        await lose_disk(holder)
        L.cut([*json.loads((L.folder / "cuts").read_text()), ["lose", holder]])  # Or the proxies would deliver the proof later.
        await until_cut()
        L.cut()
        assert await L.healthy() is not None
        await leave_with(other)
    else:
        assert (await owner.call("Send", owner.sign(order=dict(nonce=2, instruction=dict(authorize={}))), node=leader)).answer
        if FAULT == "reboot":
            L.reboot(*L.founders)
            for n in L.founders:
                L.start(n)
        L.cut()
        if FAULT == "wipe":
            await lose_disk(other)
        if FAULT == "grow":
            await L.renew_members(None, 3, 4)
    assert (page := await attempts()).lease_time < expiry, "the faults took longer than the lease"
    assert page.open, f"the lease ended during the faults: {page.ended}"
    last_moment = page.open[0].make_good_until or expiry
    while not (endings := (page := await attempts()).ended) or endings[0].lease != lease:
        if page.lease_time > expiry + 10 * SLASH_DELAY_MS:
            L.cut()
        if page.lease_time > last_moment + 70 * SLASH_DELAY_MS:
            return ["the lease is still open 70 slash delays after its last moment"]
        await asyncio.sleep(1)
    assert endings[0].ended_at >= expiry, f"the proof got past the cut: {endings[0]}"
    say(ending := f"the lease ended as {(outcome := kind(endings[0].outcome))}, {(endings[0].ended_at - expiry) // 1000} s after its expiry")
    return [ending] * ((outcome == "expired") == IS_FORGOTTEN)


L.run(main)
