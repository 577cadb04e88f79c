"""A give-back comes after its lease has expired, and is refused. The same bytes are sent again once the bond is slashed.

Must hold (request.proto, Receipt.applied; docs/api.md, Sending twice): `applied` means that the give-back has applied.
With `control` it comes in time.
"""

from desk import *

L = Desk()


async def main():
    operator, me = L.client("operator"), L.client("prover")
    await L.up()
    await operator.order(register=actors.registration("kestrel", 0, 0, 600_000, 10, 4000))
    await me.order(stake=20 * actors.STAKE)
    await announce(me, 1)
    assert (await actors.submit(operator, "kestrel", 0, [b"x"])).answer
    lease = (await next_offer(me)).lease
    expiry = (await me.call("Send", me.sign(claim=dict(lease=lease)))).answer.leased.expires_at
    await L.see(300, lambda: CONTROL or int(L.read("market")["lease_time"]) >= expiry + 1000, "the expiry")
    first = await me.call("Send", request := me.sign(give_back=dict(lease=lease)))
    await L.see(200, lambda: any(it["lease"]["attempt"] == lease.attempt for it in L.read("jobs/kestrel/0/0/0")["ended"]), "the lease's end")
    again = [await me.call("Send", request, node=n) for n in L.nodes]
    say("the answers:", [call.refusal or kind(call.answer) for call in [first, *again]])
    if first.refusal and any(call.answer is not None for call in again):
        return [f"a give-back that was refused with {first.refusal} is later called applied"]


L.run(main)
