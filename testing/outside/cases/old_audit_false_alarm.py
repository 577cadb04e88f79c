"""The audit of release 0.1.0 passes on an honest upgraded network whose rules were never amended.

CHANGELOG.md asks for the auditors' upgrade only before you "amend the rules".

A network of 0.1.0 is upgraded, and somebody registers a rollup with a program. With `control`, that rollup has no program.
"""

from desk import *

OLD = first_release()
L = Desk(founder=OLD)


async def main():
    L.wallets("default")
    await L.up()
    await L.upgrade()
    await L.must("rollup", "register", "heron", *([] if CONTROL else ["--program", L.file("guest", range(1000))]))
    await L.must("audit")
    if (answer := await L.attempt("audit", program=OLD)).status != 0:
        return [f"the audit of 0.1.0 accuses an honest network: {answer}"]


L.run(main)
