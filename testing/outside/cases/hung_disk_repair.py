"""The disk of one coordinator's only worker hangs, for reads and for syncs.

Must hold (docs/runbook.md, "A worker fails"): "After a hang of 10 s its blobs are copied elsewhere", and "the built-in worker takes
their load". There are 180 MB to copy, over loopback. The coordinator must be whole again 75 s after the hang began.
`control` kills the worker in place of the hang.
"""

from desk import *

L, LIMIT = Desk(workers=1), 75


async def main():
    osprey = Witnessed(L)
    L.machines["n0w0"] = L.faulty_machine(STALL_FLAG=L.folder / "stall", STALL_IN=".segment")
    await L.up()
    await osprey.admit([9_000_000] * 20 + [100_000])  # Too long for a worker's cache.
    for witness in osprey.witnesses[:-1]:
        assert await osprey.bring(witness, [0], 120, 40)
    L.history.clear()
    await asyncio.sleep(5)
    assert await L.healthy() is not None

    began = time.time()
    L.end(["n0w0"]) if CONTROL else (L.folder / "stall").touch()
    assert await osprey.bring(osprey.witnesses[-1], [0], 120, 40)  # A hang is noticed by a write.
    assert await L.until(20, lambda: all(it.get("trouble") for it in L.status(0).get("workers", [{}]))), L.status(0)
    await asyncio.sleep(1)
    while (lacks := L.status(0).get("repairing", "an answer")) and time.time() < began + LIMIT:
        say(f"after {time.time() - began:.0f} s the coordinator lacks {lacks}")
        await asyncio.sleep(5)
    if lacks:
        return [f"{LIMIT} s after its worker's disk hung, the coordinator still lacks {lacks}, of 20"]
    say(f"it is whole after {time.time() - began:.0f} s")


L.run(main)
