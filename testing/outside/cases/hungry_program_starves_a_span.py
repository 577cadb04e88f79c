"""hungry_program_starves_a_span.py [MAKE_GOOD_SECONDS] [control]: nothing fails but one rollup's own program, which runs out of memory.

A sound daemon of four slots has one long leaf of `whale`, and a span of `heron`. It is then offered a leaf of `hog`, whose program
allocates without end. With control that program spends its budget instead. The shipped time to make good is 300 s.

Must hold (promises 103 and 58): a false batch costs each slot one execution, and no stake.
"""

from vm_desk import *

L, MAKE_GOOD = VmDesk(), int([*WORDS, 30][0])


def holds(rollup):
    return [it for it in L.leases("farm") if rollup in str(it["lease"])]


async def main():
    await L.open("farm", "rival", make_good=MAKE_GOOD * 1000)
    await L.register("heron"), await L.register("whale", "--window", "2h")
    await L.must("rollup", "register", "hog", "--system", "example-vm", "--program", L.file("hog.txt", ["allocate repeat" if TRIGGER else "repeat"]))
    L.prover("farm", 4)
    await L.ready("farm")
    for _ in range(3):
        await L.prove("heron", 8, 1)
    await L.submit("whale", 1, max(MAKE_GOOD, 60) + 90)
    await L.see(60, lambda: holds("whale"), "the long leaf's claim")
    await L.submit("heron", 2, 3)
    (lease,) = await L.see(60, lambda: holds("heron"), "the span's claim")
    assert lease.get("span"), lease
    say(f"it holds a span of heron, for {lease['time_allowed']} ms")
    await L.submit("hog", 1, 0.3)
    await L.see(20, lambda: any("hog/0" in it and "needs" not in it for it in L.calls("farm")), "the hog's execution")
    L.prover("rival", 2, "--refuse", "whale", "--refuse", "hog")
    await L.see(120, lambda: not holds("heron"), "the lease's end")
    del L.submitted["hog"]
    await L.see(MAKE_GOOD + 200, lambda: L.is_final("whale/0"), "the long leaf")
    await L.settle("farm")
    L.show_calls("farm", 16)
    return await L.slashed("since another rollup's program ran out of memory")


L.run(main)
