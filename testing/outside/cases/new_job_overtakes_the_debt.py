"""new_job_overtakes_the_debt.py [control]: a daemon of one slot is killed under a short lease, and is back just after its expiry.

The expiry frees its slot, so the market offers it the next job, which is long. The daemon starts while that offer is open.
With control it starts four seconds later, when the offer has lapsed. The jobs are the stand-in's, so this keeps two cores busy.

Must hold (promise 43): it can be restarted at any time, and makes good by itself, so an outage of under two minutes costs no bond.
The time to make good is 30 s here, and not five minutes, only so that the verdict comes sooner.
"""

import sys

TRIGGER = "control" not in sys.argv
del sys.argv[1:]
from load_desk import *

L, MAKE_GOOD_MS = Desk(), 30_000


def view():
    return L.read(f"provers/{L.address['honest']}")


def operate(*words):
    return L.must(*words, "--account", "operator")


async def main():
    L.wallets("operator", "honest", "rival")
    await L.up(make_good=MAKE_GOOD_MS, hashes_per_second=4_000_000)
    await operate("rollup", "register", "short", "--depth", 0, "--leaf-work", "4s")
    await operate("rollup", "register", "long", "--depth", 0, "--leaf-work", "30m", "--window", "3h")
    L.daemon("honest", "--machine", "one")
    await L.see(60, lambda: "announced" in L.text("honest"), "the daemon")
    await operate("batch", "submit", "--rollup", "short", L.file("batch.txt", ["a"]))
    lease = (await L.see(60, lambda: L.leases("honest"), "a claim"))[0]
    L.end(["honest"])
    killed_at = time.time()
    await operate("batch", "submit", "--rollup", "long", "batch.txt")
    await L.see(120, lambda: L.seconds_left(lease) < 10, "the lease being overdue")  # An earlier win would cancel it.
    L.daemon("rival", "--refuse", "long")

    await L.see(20, lambda: (it := view())["owed"] and it["assignments"], "the expiry, and the next offer")
    await asyncio.sleep(0 if TRIGGER else 4)
    L.daemon("honest", "--machine", "one")
    say(f"it was down for {(down_for := time.time() - killed_at):.0f} s")
    await asyncio.sleep(3)
    say("it now holds", [it["lease"] for it in L.leases("honest")])
    await L.see(MAKE_GOOD_MS / 1000 + 120, lambda: not (it := view())["expired_bonds"] and not it["waiting_bonds"], "the bond being settled")
    await asyncio.sleep(1)
    print(L.text("honest"))
    return [f"the daemon was down for {down_for:.0f} s, took a new job first, and lost {it['amount']}" for it in L.slashes()]


L.run(main)
