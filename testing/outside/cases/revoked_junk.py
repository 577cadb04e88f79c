"""revoked_junk.py [restart|none] [revoke|keep]: a hot key leaves junk with one coordinator of three, and is revoked. Then all three restart.

Must hold (docs/guarantees.md): nobody ever had a valid proof, so the lease is slashed, and soon after its expiry.
"""

from council import *

FAULT, KEY = [*sys.argv[1:], *["restart", "revoke"][len(sys.argv) - 1 :]]
del sys.argv[1:]  # Council would take the first for a port.
L, PATIENCE_MS = Council("revoked_junk", 18500, 3, links=True), 200_000


async def main():
    operator, owner = L.client("kestrel"), L.client("owner")
    assert (leader := await L.up(make_good=0)) is not None
    hot, holder = owner.with_hot_key(), (leader + 1) % 3
    operator.nodes = owner.nodes = hot.nodes = L.founders
    await operator.order(register=actors.registration("kestrel", 0, 0, 600_000, 5, 200))
    await owner.order(stake=20 * actors.STAKE)
    await owner.order(authorize=dict(address=hot.address))
    await hot.call("Send", hot.sign(announce=dict(serial=1, slots=1, systems=["stand-in"])))
    assert (await actors.submit(operator, "kestrel", 0, [b"a"])).answer
    while not (offers := (await owner.call("GetProver", pb.AccountQuery(address=owner.address))).answer.assignments):
        await asyncio.sleep(0.1)
    lease, junk = offers[0].lease, os.urandom(SEAL)
    expiry = (await hot.call("Send", hot.sign(claim=dict(lease=lease)), node=holder)).answer.leased.expires_at
    L.isolate([holder])
    await asyncio.sleep(0.1)
    await hot.once(holder, "Deliver", hot.sign(deliver=dict(lease=lease, proof=blob(junk))), junk, 0.5)
    if KEY == "revoke":
        assert (await owner.call("Send", owner.sign(order=dict(nonce=2, instruction=dict(authorize={}))), node=leader)).answer
    if FAULT == "restart":
        L.kill(*L.founders)
        for n in L.founders:
            L.start(n)
    L.cut()
    while not (page := (await owner.call("ListAttempts", pb.AttemptsQuery(job=lease.job))).answer).ended or page.ended[0].lease != lease:
        if page.lease_time > expiry + PATIENCE_MS:
            return [f"the lease is still open {PATIENCE_MS // 1000} s after its expiry"]
        await asyncio.sleep(1)
    say(ending := f"the lease ended as {(outcome := kind(page.ended[0].outcome))}, {(page.ended[0].ended_at - expiry) // 1000} s after its expiry")
    return [ending] * (outcome not in ("expired", "forged"))


L.run(main)
