"""resume_on_a_full_disk.py [control]: on two of three machines a log file keeps taking every free byte. The power fails for two hours (by
`clock_offset_file`), and the operators run `coordinator resume`. With control the cut is short, and the nodes start by themselves on the same disks.

Must hold: a node on a full disk serves from its ballast for about an hour, and `resume` needs no restart. `worker revoke` is tried too.
"""

import sys

IS_CONTROL = "control" in sys.argv[1:]
del sys.argv[1:]
from desk import *

D = Desk()
D.drop_ballast = lambda _: None


async def main():
    payer = D.client("payer")
    subprocess.run("for n in 0 1; do mkdir n$n && mount -t tmpfs -o size=300m tmpfs n$n; done", shell=True, check=True, cwd=D.folder)
    await D.up()
    assert await D.pay(payer, D.present, 20)
    await asyncio.sleep(3)
    D.reboot(*D.present)
    for n in D.present:
        D.skew(n, 0 if IS_CONTROL else 7_200_000)
    D.spawn("filler", "sh", "-c", "while :; do cat /dev/zero >> n0/syslog; cat /dev/zero >> n1/syslog; sleep 0.02; done 2> /dev/null")
    await asyncio.sleep(3)
    for n in D.present:
        D.start(n)
    await asyncio.sleep(6)
    for n in [*D.present] * 2:
        if "waiting for its operator" in D.get(n, "/readyz"):
            say(n, await D.attempt("coordinator", "resume", "--config", f"n{n}/node.toml"))
    say(await D.attempt("worker", "revoke", "oak", "--config", "n0/node.toml"))
    serves = await D.until(20, lambda: sum(bool(D.status(n).get("ready")) for n in D.present) >= 2)
    ballast = subprocess.run("du -shc n0/data/ballast", shell=True, cwd=D.folder, capture_output=True, text=True).stdout.split()[0]
    return [] if serves else [f"`resume` fails for lack of space, though the node holds {ballast} of ballast, and the network stays down"]


D.run(main)
