"""A proof system is suspended and resumed, just after its provers have objected to a false batch.

Three daemons object. A fourth was stopped a moment before, so the panel waits a little for it. `control` leaves the suspension out.

Must hold (docs/guarantees.md, "You are told of a job that nobody can prove"): most provers have given the job back, so the batch
is shown as failing, within a window of the resumption.
"""

from desk import *

L, WINDOW = Desk(backend=f"example-vm={EXAMPLE_VM}"), 180


async def main():
    L.wallets("default", *(daemons := [f"daemon{i}" for i in range(4)]))
    await L.up(unbonding_delay=2000)  # Only to shorten the notice period.
    L.put("guest.elf", "transactions"), L.put("batch.txt", "a\n")
    L.put("plan.json", json.dumps(dict(leaves=[dict(after="0x" + "ab" * 32, budget=10_000)])))
    await L.must("rollup", "register", "heron", "--system", "example-vm", "--program", "guest.elf", "--window", f"{WINDOW}s")
    for name in daemons:
        L.daemon(name, stake=10**7)
    assert await L.until(60, lambda: [len(it["performance"]) for it in L.read("provers")["provers"]] == [1] * 4)
    L.quit(daemons[-1])

    if not CONTROL:
        await L.must("rules", "suspend", "example-vm", "--keystore", "n0/key.json")
    await L.must("batch", "submit", "--plan", "plan.json", "batch.txt")
    assert await L.until(30, lambda: (L.read("batches/heron/0")["objection"] or {}).get("provers") == 3)
    if not CONTROL:
        await L.must("rules", "suspend", "example-vm", "--keystore", "n1/key.json")
        await L.amend("resume", "example-vm")
    began = time.time()
    if await L.until(WINDOW, lambda: L.record("heron/0").get("failing")):
        return say(f"it is shown as failing after {time.time() - began:.0f} s")
    return ["3 provers of 4 object, and a window after the resumption the batch is not shown as failing"]


L.run(main)
