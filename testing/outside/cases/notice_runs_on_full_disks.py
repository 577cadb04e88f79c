"""notice_runs_on_full_disks.py [control]: a majority agrees to make unbonding take 30 days. Two of three disks are nearly full for the notice
period, while a prover keeps trying to leave. `unbonding_delay` is 10 s here, so the notice takes under a minute, and not ten.

With control no disk fills. Must hold: "any prover can leave first".
"""

import sys

IS_CONTROL = "control" in sys.argv[1:]
del sys.argv[1:]
from desk import *

D = Desk()


def shell(steps):
    subprocess.run(steps, shell=True, check=True, cwd=D.folder)


async def main():
    D.wallets("farm")
    shell("for n in 0 1; do mkdir n$n && mount -t tmpfs -o size=300m tmpfs n$n; done")
    await D.up(unbonding_delay=10_000)
    await D.must("stake", "deposit", 10**8, "--account", "farm")
    for n in () if IS_CONTROL else (0, 1):
        shell(f"fallocate -l {shutil.disk_usage(D.folder / f'n{n}').free - (25 << 20)} n{n}/other-files")
    await asyncio.sleep(4)
    for n in 0, 1:
        said = await D.attempt("rules", "set", f"unbonding_delay={30 * 86_400_000}", "--keystore", f"n{n}/key.json")
    say(said)
    if said.status != 0:
        return []
    D.spawn("wait", STOCK, "rules", "set", f"unbonding_delay={30 * 86_400_000}", "--keystore", "n1/key.json", "--wait")
    tries, end = 0, time.time() + 90
    while "wait" not in D.dead() and time.time() < end:
        tries += 1
        if (said := await D.attempt("stake", "unbond", 10**8, "--account", "farm", "--timeout", "3s")).status == 0:
            break
        await asyncio.sleep(1)
    say(f"try {tries}:", said)
    is_in_force = D.dead().get("wait") == 0
    shell("rm -f n0/other-files n1/other-files")
    if said.status != 0:
        await asyncio.sleep(4)
        say(await D.must("stake", "unbond", 10**8, "--account", "farm"))
    await asyncio.sleep(14)
    say(said := await D.attempt("stake", "withdraw", "--account", "farm"))
    say(await D.must("stake", "show", "--account", "farm"))
    return [f"the amendment came into force while all {tries} tries to unbond were refused, and the stake is now locked for 30 days"] * is_in_force


D.run(main)
