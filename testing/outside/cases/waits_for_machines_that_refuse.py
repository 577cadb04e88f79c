"""The fleet's fast machine refuses tern, and is about half busy with heron's batches.

Nothing fails. Two provers at the reference speed take tern's jobs, and need about 70% of its window for its one batch.
With `control` heron sends nothing meanwhile.

Must hold (docs/guarantees.md, "Batches meet their deadlines while the load is at most three quarters of honest, reachable capacity"):
tern's batch is not late.
"""

from desk import *

L, WINDOW = Desk(), 155


async def main():
    L.wallets("default")
    heron, fast = L.client("heron"), Honest(L, "fast", slots=32, pace=0.05, refused_rollups=["tern"])
    ordinary = [Honest(L, i, slots=2) for i in range(2)]
    await L.up(hashes_per_second=1)  # So that each job has the only difficulty that wire.py knows.
    L.put("batch.txt", "\n".join(map(str, range(100))))
    await L.must("rollup", "register", "tern", "--depth", 6, "--window", f"{WINDOW}s", "--leaf-work", "4s", "--merge-work", "500ms")
    registration = actors.registration("heron", 3, 0, 600_000, 100, 40_000)
    registration.profile.settings = b"".join(map(varint, [40_000, 500, 0, 0]))
    await heron.order(register=registration)

    # The market measures the ordinary provers.
    for prover in ordinary:
        L.create_task(prover.run())
    await L.must("batch", "submit", "--leaves", 4, "--wait", "batch.txt")
    L.create_task(fast.run())
    await asyncio.sleep(1)

    async def steady_load():
        for number in itertools.count():
            await asyncio.gather(actors.submit(heron, "heron", number, [b"a"] * 8), asyncio.sleep(1))

    # They pause meanwhile, so that they hold none of heron's first leaves.
    async def set_slots(slots):
        for prover in ordinary:
            prover.slots = slots
            await prover.announce()

    await set_slots(0)
    load = L.create_task(steady_load())
    await asyncio.sleep(10)
    if CONTROL:
        load.cancel()
    await set_slots(2)
    await asyncio.sleep(4)

    await L.must("batch", "submit", "--leaves", 96, "batch.txt")
    began, idle, busy = time.time(), [], []
    while not (record := await asyncio.to_thread(L.record, "tern/1"))["finality"] and time.time() < began + 2 * WINDOW:
        idle.append(4 - sum(len(prover.jobs) for prover in ordinary)), busy.append(len(fast.jobs))
        await asyncio.sleep(0.5)
    took, idle, busy = time.time() - began, sum(idle) / len(idle) / 4, sum(busy) / len(busy) / 32
    say(summary := f"tern/1 took {took:.0f} s of its {WINDOW}; its provers were {idle:.0%} idle, and the fast machine {busy:.0%} busy")
    return [summary] * record["late"]


L.run(main)
