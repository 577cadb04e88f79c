"""A daemon of release 0.1.0 can be restarted at any time and loses no stake, also in a farm that has upgraded some machines.

CHANGELOG.md: "Provers and operators need not upgrade", and for larger trees "Upgrade some provers".
docs/guides/prover.md: the daemon "can be restarted at any time", and a farm's machines "may stop at any time without idling the rest".

A network of 0.1.0 is upgraded. A farm has one daemon of each release. The old one is killed under a lease, and is started again
a second later. By then the new one works on another rollup's batch of 512 leaves. With `control`, that batch has 256 leaves.
"""

from desk import *

OLD = first_release()
L = Desk(founder=OLD)


def leases(rollup):
    return [it for it in L.leases("farm") if it["lease"]["job"]["batch"]["rollup"] == rollup]


async def main():
    L.wallets("default", "farm")
    await L.up(flags=["--burn"])
    await L.must("stake", "deposit", 10**9, "--account", "farm")
    await L.upgrade()
    transactions = L.file("transactions.txt", range(1000))
    await L.must("rollup", "register", "wide", "--leaf-work", "3m", "--window", "23h")
    await L.must("rollup", "register", "heron", "--depth", 0, "--leaf-work", "2s")

    L.daemon("old", account="farm", stake=0, program=OLD)
    L.daemon("new", "--machine", "upgraded", "--refuse", "heron", account="farm", stake=0)
    await L.see(60, lambda: all("announced" in L.text(name) for name in ("old", "new")), "both daemons")
    await L.must("batch", "submit", "--rollup", "heron", "--wait", transactions)
    await L.must("batch", "submit", "--rollup", "heron", transactions)
    lease, *_ = await L.see(60, lambda: leases("heron"), "a lease for the old daemon")
    L.end(["old"])
    await L.must("batch", "submit", "--rollup", "wide", "--leaves", 256 if CONTROL else 512, transactions)
    await L.see(5, lambda: leases("wide"), "a lease for the new daemon")
    L.daemon("old-again", account="farm", stake=0, program=OLD)
    left = L.seconds_left(lease)
    say(f"the old daemon is started again, with {left:.0f} s left for a job of 2 s")

    await L.until(left + 40, lambda: L.slashes() or "won" in L.text("old-again"))
    say("its log:", L.text("old-again")[-600:])
    broken = [f"the honest farm was slashed {it['amount']}" for it in L.slashes()]
    return broken + ["the restarted daemon of 0.1.0 never went back to work"] * ("announced" not in L.text("old-again"))


L.run(main)
