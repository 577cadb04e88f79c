"""self_test_outlasts_the_lease.py [MAKE_GOOD_SECONDS] [control]: a device fails its proofs for about three seconds, under a short lease.

The last leaf that it had proved was another rollup's long one. With control that leaf was short. The shipped time to make good is 300 s.

Must hold (promises 43 and 74): the daemon mends its backend, and makes good by itself.
"""

import sys

TRIGGER, MAKE_GOOD = "control" not in sys.argv, int([*filter(str.isdigit, sys.argv[1:]), 30][0])
del sys.argv[1:]
from load_desk import *

L = LoadDesk()


async def prove(name):
    await L.submit(name)
    await L.see(2 * MAKE_GOOD + 100, lambda: L.is_final(f"{name}/{L.submitted[name] - 1}"), f"a final batch of {name}")


async def main():
    L.operator = L.client("operator", 10**15)
    L.wallets("farm", "rival")
    await L.up(make_good=MAKE_GOOD * 1000)
    await L.register("heron", 0, 96, 1000, 0)
    await L.register("whale", 0, 96, (MAKE_GOOD + 30) * 1180 if TRIGGER else 3000, 0, window=7_200_000)
    L.put("device", "")
    L.daemon("farm", "--backend", f"{L.sound} {L.folder}/flaw {L.folder}/device")
    for name in "heron", "heron", "heron", "whale":
        await prove(name)
    L.put("device", "broken")
    await L.submit("heron")
    await L.see(30, lambda: L.text("farm").count("a try at a job failed") > 1, "two failures")
    await asyncio.sleep(0.5)
    L.put("device", "")
    say("the device is sound again")
    L.daemon("rival", "--backend", L.sound)
    await L.see(120, lambda: not L.leases("farm"), "the lease's end")
    await L.settle("farm")
    print(*L.text("farm").splitlines()[-12:], sep="\n")
    return await L.slashed("while a sound backend repeated an old job as its self-test")


L.run(main)
