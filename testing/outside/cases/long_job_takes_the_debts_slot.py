"""long_job_takes_the_debts_slot.py [MAKE_GOOD_SECONDS] [control]: a backend hangs once, under a short lease. The daemon is not restarted.

It gives the job back, restarts the backend, and claims another rollup's long job. A rival, which has just come free, then proves the first.
With control the other rollup's job is short. The shipped time to make good is 300 s.

Must hold (promises 43 and 74): the daemon makes good by itself.
"""

from vm_desk import *

L, MAKE_GOOD = VmDesk(), int([*WORDS, 90][0])


async def main():
    await L.open("farm", "rival", make_good=MAKE_GOOD * 1000)
    await L.register("heron", "--window", "2h"), await L.register("whale", "--window", "20m")
    L.prover("farm", 1)
    await L.ready("farm")
    for _ in range(3):
        await L.prove("heron", 2, 1)
    L.fault("farm", "sticks-prove_leaf")
    await L.submit("heron", 1, 4)
    (lease,) = await L.see(30, lambda: L.leases("farm"), "a claim")
    await asyncio.sleep(1)
    L.fault("farm")
    await L.submit("whale", 1, MAKE_GOOD + 30 if TRIGGER else 3)
    await asyncio.sleep(L.seconds_left(lease) - 5)
    L.prover("rival", 1, "--refuse", "whale")
    await L.see(MAKE_GOOD + 100, lambda: L.is_final("whale/0"), "the other batch")
    await L.settle("farm")
    L.show_calls("farm", 8)
    return await L.slashed("since it took a long job while it owed a short one")


L.run(main)
