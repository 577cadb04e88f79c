"""Requests that a hot key signed have applied. The owner then replaces that key, and they are sent again.

Must hold: "A repeat of an order, batch, abandon, claim, give-back or delivery that succeeded gets the first answer" (docs/guarantees.md),
"however much later it comes" (docs/api.md, Sending twice). A sender whose first answer was lost must not be told that a request which
has applied, and has moved money, is refused. With `control` the key is not replaced.
"""

from desk import *

L = Desk()


async def main():
    owner = L.client("owner")
    await L.up()
    hot, successor, applied = owner.with_hot_key(), owner.with_hot_key(), {}
    await owner.order(register=actors.registration("kestrel", 2, 0, 600_000, 10, 1200))
    await owner.order(stake=20 * actors.STAKE)
    await owner.order(authorize=dict(address=hot.address))

    machine, offers = actors.Prover(hot, fleet := actors.Tasks(hot), [], 4), asyncio.Queue()
    machine.work = offers.put
    fleet.create_task(machine.run())
    applied["batch"] = await actors.submit(hot, "kestrel", 0, [b"a", b"b", b"c", b"d"])
    offer = await within(30, offers.get())
    applied["claim"] = await hot.call("Send", hot.sign(claim=dict(lease=offer.lease, terms=terms(offer))))
    applied["delivery"] = await machine.deliver(offer, prove(offer.task))
    offer = await within(30, offers.get())
    applied["give-back"] = await hot.call("Send", hot.sign(give_back=dict(lease=offer.lease)))
    applied["abandon"] = await hot.call("Send", hot.sign(abandon=dict(rollup="kestrel")))
    await fleet.stop()
    assert all(call.answer is not None for call in applied.values()), {name: call.refusal for name, call in applied.items()}

    if not CONTROL:
        assert (await owner.order(authorize=dict(address=successor.address))).answer is not None
    broken = []
    for name, first in applied.items():
        again = [await hot.call(first.op, first.request, first.data, node) for node in L.nodes]
        say(f"{name}: first {kind(first.answer)}, then {[call.refusal or kind(call.answer) for call in again]}")
        if wrong := [call for call in again if call.answer != first.answer]:
            broken.append(f"a repeated {name} got {wrong[0].refusal or kind(wrong[0].answer)}, and not its first answer")
    return broken


L.run(main)
