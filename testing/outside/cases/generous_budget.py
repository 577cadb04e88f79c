"""A leaf with a generous budget is a machine's first proof. The machine then gets another rollup's jobs, whose budgets are exact.

With the mock zkVM each proof takes 20 s on the machine `slow`, which is the reference speed, and 8 s on `fast`. Both are honest.
`alone` leaves `fast` out. With `control` the first leaf has its true budget.

Must hold (promises P60, P69 and B8; docs/economics.md, `overstating`): nobody is slashed, and no batch is late.
"""

from desk import *

L, ALONE = Desk(backend=f"example-vm={EXAMPLE_VM}"), "alone" in sys.argv
TRUE_BUDGET = 20_000_000  # Billed as 20.2 s.
states, batches = collections.defaultdict(lambda: bytes(32)), collections.Counter()


def start(name, seconds):
    L.daemon(name, "--backend", f"example-vm={slowed(EXAMPLE_VM, 'proofs', seconds)}", stake=10**8)


async def have_proved(rollup, budget):
    batch, began, states[rollup] = f"{rollup}/{batches[rollup]}", time.time(), after_pay(states[rollup])
    batches[rollup] += 1
    await L.must("batch", "submit", "--rollup", rollup, "--account", rollup, *L.plan(states[rollup], budget))
    await L.until(200, lambda: L.is_final(batch))
    say(f"{batch} took {time.time() - began:.0f} s")


async def main():
    L.wallets("generous", "exact", "slow", "fast")
    await L.up()
    for name in "generous", "exact":
        await L.register_program(name, "--window", "100s", "--account", name)
    if not ALONE:
        start("fast", 8)
        await have_proved("exact", TRUE_BUDGET)
        L.quit("fast")
    start("slow", 20)
    await have_proved("generous", TRUE_BUDGET * (1 if CONTROL else 15))
    if not ALONE:
        start("fast", 8)
        await asyncio.sleep(3)
    for _ in range(1 if ALONE else 3):
        await have_proved("exact", TRUE_BUDGET)
        await asyncio.sleep(5)
    await asyncio.sleep(0 if ALONE else 20)
    late = [f"exact/{n} is late" for n in range(batches["exact"]) if L.record(f"exact/{n}")["late"]]
    return late + [f"an honest prover lost {it['amount']}" for it in L.slashes()]


L.run(main)
