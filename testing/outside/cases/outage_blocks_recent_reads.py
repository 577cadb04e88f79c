"""The coordinators' store goes out. Two reads then ask what happened in the last seconds.

Must hold: while the history store is out, recent reads go on. One is of the evidence for a forgery whose bytes (all zeros) somebody
had also sent long ago, and the other is `coppice ledger list --since`.
With `control`, the store goes out as well, but the forgery has new bytes and the list is asked for with `--from`.
"""

from store_desk import *

L = StoreDesk()


async def main():
    payer, broken = L.client("payer"), []
    await L.open()
    for _ in range(400):
        assert (await payer.order(transfer=dict(to=bytes([1] * 20), amount=1))).answer
    assert await L.forge(1, lambda: bytes(348))
    await L.age()

    serial, began = (await payer.call("GetMarket", Empty())).answer.supply.next_serial, time.time()
    [lease] = await L.forge(1, lambda: bytes(347 if CONTROL else 348))
    await asyncio.sleep(3)
    L.s3(errors=[["*", "", 503, -1]])
    await asyncio.sleep(8)
    assert await L.healthy() is not None

    if not any([(await payer.once(n, "GetSlash", lease, patience=10)).answer for n in L.nodes]):
        broken.append(f"no coordinator gives the evidence for a slash of {time.time() - began:.0f} s ago")
    since = ("--from", serial) if CONTROL else ("--since", f"{time.time() - began + 1:.0f}s")
    if (answer := await L.attempt("ledger", "list", *since, "--timeout", "20s")).status != 0:
        broken.append(f"`coppice ledger list {since[0]} {since[1]}` gave {answer}")
    return broken


L.run(main)
