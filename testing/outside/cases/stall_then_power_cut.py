"""stall_then_power_cut.py [control]: each node's data is on an ext4 volume of its own, and its anchor on the system's disk.
The data volumes stall for 2.5 s, and then all machines lose their power. Nothing is copied or restored, as the nodes see it.
With control the power goes with no stall before it.

The volumes are loop devices, whose images lie in one more. To freeze that one stalls them, and its files are then just what has reached the disks.
Must hold (P18, P23): a power cut to all costs only time.
"""
from desk import *
L = Desk()
def sh(words): subprocess.run(words, shell=True, cwd=L.folder, check=True)

async def case():
    payer = L.client("payer")
    await L.up()
    for n in range(3): L.stop(n)
    sh("mkdir mem san && mount -t tmpfs x mem && truncate -s 60G mem/san && mkfs.ext4 -q -E lazy_itable_init=1,lazy_journal_init=1 -J size=32 mem/san && mount -o loop,noinit_itable mem/san san")
    for n in range(3):  # One at a time, each node moves to an empty volume, and catches up.
        L.start(n)
    await L.healthy()
    for n in range(3):
        L.stop(n)
        sh(f"rm -r n{n}/data && mkdir n{n}/data && truncate -s 16G san/{n} && mkfs.ext4 -q -E lazy_itable_init=1,lazy_journal_init=1 -J size=32 san/{n} && mount -o loop,noinit_itable san/{n} n{n}/data && rmdir n{n}/data/lost+found")
        L.start(n)
        assert await L.healthy() is not None
    await asyncio.sleep(3)
    assert await L.pay(payer, range(3), 20)
    if CONTROL:
        for n in range(3): L.signal(n, signal.SIGSTOP)
    sh("fsfreeze -f san")
    await asyncio.sleep(2.5)
    for n in range(3): L.signal(n, signal.SIGKILL)
    sh("for n in 0 1 2; do cp --sparse=always san/$n mem/$n; done; fsfreeze -u san")
    L.reboot(0, 1, 2)
    sh("for n in 0 1 2; do umount n$n/data && mount -o loop,noinit_itable mem/$n n$n/data; grep -o 'log:.*' n$n/anchor.seal; stat -c '%n %s' n$n/data/log/format-1/log/*.wal; done")
    for n in range(3): L.start(n)
    if await L.pay(payer, range(3), 25):
        return []
    for n in range(3): say(n, L.get(n, "/readyz")[:400])
    for n in range(3): say(await L.attempt("coordinator", "resume", "--config", f"n{n}/node.toml"))
    say("after resume it serves:", await L.pay(payer, range(3), 20))
    return ["after a power cut the nodes wait for `resume`"]

async def main():
    try:
        return await case()
    finally:
        subprocess.run("fsfreeze -u san 2>/dev/null", shell=True, cwd=L.folder) if os.path.ismount(L.folder / "san") else None
        L.end(L.running)
        subprocess.run("umount n0/data n1/data n2/data; sleep 1; umount san; sleep 1; umount mem", shell=True, cwd=L.folder)
L.run(main)
