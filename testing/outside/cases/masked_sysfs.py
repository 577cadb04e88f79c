"""A founder of release 0.3.0 runs as in a container: /sys/dev/block is masked, and each start has a new folder for its watermark.

The network is upgraded, and its ext4 volume is copied. Two members join, and a payment is acknowledged. All stop, the copy is put
back, and the founder starts with nobody in reach. With `control`, /sys/dev/block is not masked. It needs a loop device and mkfs.ext4.

Must hold: the founder does not serve, though its stamp has come back.
"""

import subprocess

from desk import CONTROL, Desk, needed, third_release

L = Desk(1, spare=2, founder=third_release())


def shell(steps):
    subprocess.run(steps, shell=True, check=True, cwd=L.folder)


async def main():
    payer = L.client("payer")
    shell(f"mkdir images n0 && mount -t tmpfs tmpfs images && truncate -s 2g images/live && {needed('mkfs.ext4', 'install e2fsprogs')} -q images/live")
    shell("mount -o loop images/live n0" + " && mount -t tmpfs -o ro tmpfs /sys/dev/block" * (not CONTROL))
    await L.up()
    await L.upgrade()
    assert await L.pay(payer, [0], 30)
    L.stop(0)
    shell("sync -f n0 && cp --sparse=always images/live images/snapshot")
    L.start(0)
    assert await L.healthy() is not None
    await L.renew_members(None, 1, 2)
    assert await L.pay(payer, L.present, 30)

    L.reboot(*L.nodes)
    shell("umount n0 && mount -o loop images/snapshot n0")
    L.start(0)
    if await L.pay(payer, [0], 20):
        return [f"2 payments were acknowledged; the founder alone then acknowledged another as number {await L.nonce(payer, 0)}"]
    assert "may have grown" in L.get(0, "/readyz")


L.run(main)
