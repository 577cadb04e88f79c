"""copied_files_need_no_resume.py [control] [--new-machine]: the nodes' files are copied at one time, and more payments are acknowledged. After a power cut
every data directory is restored in place, with its folders kept and all its files replaced, as `rsync -a --delete` does.

With --new-machine each node instead gets a new folder, with the files that the runbook names: key, settings, genesis, anchor.toml and data.
With control the data directory is deleted before the copy is put back.
Must hold: nodes whose files are copies wait for their operators.
"""

import sys

IS_CONTROL, IS_NEW = "control" in sys.argv[1:], "--new-machine" in sys.argv[1:]
del sys.argv[1:]
from desk import *

D = Desk()


def shell(steps):
    subprocess.run(steps, shell=True, check=True, cwd=D.folder)


async def main():
    payer = D.client("payer")
    await D.up()
    assert await D.pay(payer, D.present, 20)
    for n in D.present:
        D.signal(n, signal.SIGSTOP)
    for n in D.present:
        shell(f"cp -a n{n} copy{n}")
    for n in D.present:
        D.signal(n, signal.SIGCONT)
    assert await D.healthy() is not None
    for _ in range(5):
        assert await D.pay(payer, D.present, 20)
    D.reboot(*D.present)
    for n in D.present:
        if IS_CONTROL:
            shell(f"rm -r n{n}/data && cp -a copy{n}/data n{n}/")
        elif IS_NEW:
            shell(f"rm -r n{n} && mkdir n{n} && cd copy{n} && cp -a key.json node.toml genesis.toml anchor.toml clock-offset data ../n{n}/")
        else:
            shell(f"find n{n}/data -type f -delete && cp -a copy{n}/data/. n{n}/data/")
        D.start(n)
    if await D.pay(payer, D.present, 20):
        return [f"6 payments were acknowledged; on copied files, and with no `resume`, the network acknowledged another as number {await D.nonce(payer, 0)}"]
    say(said := D.get(0, "/readyz"))
    assert "waiting for its operator" in said


D.run(main)
