"""two_hung_jobs.py JOB_S MAKE_GOOD_S GAP_S [control]: a daemon of two slots, whose backend's process hangs in two proofs that began GAP_S apart.
It heeds cancels, and a new process is sound. A rival comes only after the retries have begun, and proves both jobs. With control only one job hangs.

Must hold (P43, and the fix of slow-job-is-cut-until-slashed): the daemon restarts its backend and makes good.
"""
from vm_desk import *
L = VmDesk()
JOB, GOOD, GAP = map(int, WORDS)

async def main():
    await L.open("farm", "rival", **dict(make_good=GOOD * 1000) if GOOD != 300 else {})
    for name in "heron", "tern": await L.register(name, "--window", "1h")
    L.prover("farm", 2)
    await L.ready("farm")
    await L.prove("heron", 2, 1); await L.prove("tern", 2, 1)
    L.fault("farm", "sticks-prove_leaf")
    for count, name in enumerate(["heron", "tern"][: 1 + TRIGGER], 1):
        await asyncio.sleep(GAP * (count - 1))
        await L.submit(name, 1, JOB)
        leases = await L.see(30, lambda count=count: len(it := L.leases("farm")) == count and it, "the lease")
        say("seconds left:", [L.seconds_left(it) for it in leases])
    await asyncio.sleep(1)
    L.fault("farm")
    await L.see(400, lambda: "trying the job again" in L.text("farm"), "the retry")
    await asyncio.sleep(GAP + 3)
    L.prover("rival", 2)
    await L.settle("farm")
    L.show_calls("farm", 12)
    print(L.text("farm")[-3000:])
    return await L.slashed("after one hang of a backend")
L.run(main)
