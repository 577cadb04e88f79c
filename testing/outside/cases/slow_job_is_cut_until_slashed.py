"""slow_job_is_cut_until_slashed.py [LEAF_SECONDS MAKE_GOOD_SECONDS] [control]: a backend is slow, so one job needs 1.15 times its lease.

Left alone, the job would end long before its last moment. With control it needs 0.75 times its lease.

Must hold (promise 43): the daemon makes good by itself.
"""

from vm_desk import *

L, (LEAF, MAKE_GOOD) = VmDesk(), map(int, WORDS or [12, 40])


async def main():
    await L.open("slow", "rival", make_good=MAKE_GOOD * 1000)
    await L.register("heron", "--window", "30m")
    L.prover("slow", 1)
    await L.ready("slow")
    for _ in range(3):
        await L.prove("heron", 2, 2)
    L.fault("slow", "hold")
    await L.submit("heron", 1, LEAF)
    (lease,) = await L.see(60, lambda: L.leases("slow"), "a claim")
    length = int(lease["time_allowed"]) / 1000
    need = length * (1.15 if TRIGGER else 0.75)
    L.fault("slow", f"slow={need / LEAF}")
    say(f"the lease has {length:.0f} s, and {max(length, MAKE_GOOD):.0f} s more to make good; the job needs {need:.0f} s")
    L.prover("rival", 1)
    await L.see(2 * length + 60, lambda: not L.leases("slow"), "the lease's end")
    await L.settle("slow")
    L.show_calls("slow", 6)
    return await L.slashed(f"though the job needed {need:.0f} s of the {length + max(length, MAKE_GOOD):.0f} s that it had")


L.run(main)
