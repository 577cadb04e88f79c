"""A sole founder's machine is restored with the program of release 0.1.0, after the network was upgraded and grew to three.

Must hold: while the newcomers are off, it does not serve. With `control`, the present program runs on the restored files.
"""

from desk import *

OLD = first_release()
L = Desk(size=1, founder=OLD, spare=2)


async def main():
    L.wallets("default")
    await L.up()
    L.stop(0)
    await L.copy("n0", "backup")
    L.start(0)
    assert await L.healthy() is not None
    everyone, L.nodes = L.nodes, L.founders
    await L.upgrade()
    await L.see(60, lambda: int(L.status(0).get("anchor", 0)) >= 3, "the end of the last switch")
    L.nodes = everyone
    await L.renew_members(None, 1, 2)
    L.reboot(*everyone)
    await L.copy("backup", "n0")
    L.binary = STOCK if CONTROL else OLD
    L.start(0)
    await L.see(30, lambda: L.status(0), "the restored node")
    if await L.until(20, lambda: L.status(0).get("ready")):
        return ["one restored machine of three serves its old state"]


L.run(main)
