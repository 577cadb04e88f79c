"""rollback_to_a_backup_of_040.py [control] [--upgrade]: a backup that the previous release took is rolled back to with the new programs, after an upgrade or without one."""
import sys
FLAGS = sys.argv[1:]
del sys.argv[1:]
from desk import *
D = Desk(founder=previous_release())
async def main():
    await D.up()
    await D.must("coordinator", "backup", "a.tar", "--config", "n2/node.toml")
    if "--upgrade" in FLAGS: await D.upgrade()
    if "control" not in FLAGS: D.binary = STOCK
    D.reboot(*D.present)
    for n in D.present: shutil.rmtree(D.folder / f"n{n}/data")
    await D.must("coordinator", "restore", "a.tar", "n2")
    for n in 2, 0, 1, 2: await D.must("coordinator", "rollback", "r.toml", "--config", f"n{n}/node.toml")
    for n in D.present: D.start(n)
    ok = await D.until(60, lambda: all(D.status(n).get("ready") for n in D.present))
    say(D.dead(), "\n".join(it for n in D.present for it in D.log(n).splitlines()[-3:]))
    return ["no service"] * (not ok)
D.run(main)
