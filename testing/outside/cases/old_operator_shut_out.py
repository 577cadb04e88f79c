"""An operator that stays on release 0.1.0, and uses nothing new, can go on submitting after the network's upgrade.

CHANGELOG.md: "Provers and operators need not upgrade". Larger trees need an upgrade of "the rollup's clients" only.

A network of 0.1.0 is upgraded. Another account then registers a rollup of depth 9, and submits nothing. The old operator
repeats the command of its guide, `coppice batch submit FILE`. With `control`, the other rollup has depth 8.
"""

from desk import *

OLD = first_release()
L = Desk(founder=OLD)


async def main():
    L.wallets("default", "stranger")
    await L.up()
    await L.must("rollup", "register", "heron", "--depth", 2)
    await L.upgrade()
    await L.must("batch", "submit", L.file("monday.txt", range(100)), program=OLD)
    say("the old operator can submit to the upgraded network")

    await L.must("rollup", "register", "other", "--depth", 8 if CONTROL else 9, "--account", "stranger")
    answer = await L.attempt("batch", "submit", L.file("tuesday.txt", range(100, 200)), program=OLD)
    say("after the stranger's registration:", answer)
    if answer.status != 0:
        return [f"release 0.1.0 can no longer submit to its own rollup on a healthy network: {answer}"]


L.run(main)
