"""Each node has an ext4 volume in one thin pool, which is full for five seconds, so syncs fail. The nodes start again and finish five
more batches. When snapshots have replaced the log, all the nodes stop in good order, and their volumes are mounted anew.

Must hold (docs/guarantees.md): every node still gives every final proof, and the whole ledger.
It needs root, loop devices, mkfs.ext4 and 2 GiB of memory.
"""

from storage_lab import *

own_mounts()


class ThinLab(DiskLab):
    def sh(self, line):
        subprocess.run(line, shell=True, check=True, cwd=self.folder, stdout=subprocess.DEVNULL)

    def start(self, n, *flags):
        if n not in self.prepared:  # The file system's own blocks are all provisioned. Only free blocks are thin.
            self.sh(f"truncate -s 512m pool/{n} && mkfs.ext4 -q -b 4096 -E nodiscard,lazy_itable_init=0,lazy_journal_init=0 pool/{n}")
            self.sh(f"fallocate -l 512m pool/{n} && cd n{n} && mv data old && mkdir data && mount -o loop ../pool/{n} data")
            self.sh(f"cd n{n} && fstrim data && cp -a old/. data && sync -f data")
        super().start(n, *flags)


L = ThinLab("thin_pool", 23100, "ballast = false")
BATCHES = 7


async def prove(op, sequences):
    for sequence in sequences:
        assert (await actors.submit(op, "kestrel", sequence, [os.urandom(1 << 12)] * 4)).answer

    async def are_final():
        return await next_final(op, "kestrel") == sequences.stop

    assert await L.until(are_final, 60)


async def fail_syncs(op):
    """History is synced with each snapshot, so the orders that follow one are unsynced when the pool fills."""
    L.sh("fallocate -l $(( $(stat -f -c %a pool) * 4096 - 30000000 )) pool/filler")
    snapshot = L.folder / "n0/data/log/format-1/snapshot"
    assert await L.until(lambda: snapshot.exists() and time.time() - snapshot.stat().st_mtime < 0.7, 60)
    await asyncio.sleep(1)
    for _ in range(60):
        assert (await op.order(transfer=dict(to=os.urandom(20), amount=1))).answer
    L.sh("cat /dev/zero >> pool/filler 2>/dev/null; true")
    await asyncio.sleep(5)
    L.sh("rm pool/filler")
    await asyncio.sleep(3)
    for name in L.dead():  # As the systemd unit does.
        L.start(int(name[1]))


def failures():
    return [(L.folder / f"n{n}.log").read_text().count("starting again") for n in NODES]


async def main():
    L.sh("mkdir pool && mount -t tmpfs -o size=1000m pool pool")
    op, honest = map(L.client, ["kestrel", "honest/0"])
    assert await L.up() is not None
    assert (await op.order(register=actors.registration("kestrel", 2, 0, 600_000, 20, 200))).answer
    L.prover(honest)
    await prove(op, range(2))
    for _ in range(8):  # Once three nodes have failed, the others may have nothing more to sync.
        before = failures()
        await fail_syncs(op)
        if await L.healthy(60) is None:
            return ["the nodes did not come back"]
        if struck_all := all(now > then for now, then in zip(failures(), before)):
            break
    assert struck_all, "syncs never failed on all nodes at once"
    await prove(op, range(2, BATCHES))
    await asyncio.sleep(75)
    ledger = await whole_ledger(op, 0)
    for n in NODES:
        L.stop(n)
    for n in NODES:
        L.sh(f"umount n{n}/data && mount -o loop pool/{n} n{n}/data")
        L.start(n)
    if await L.healthy(60) is None:
        return ["the nodes are not whole after the reboot"]
    breaches = [f"n{n} lacks part of the ledger" for n in NODES if (await whole_ledger(op, n) or [])[: len(ledger)] != ledger]
    for n in NODES:
        for sequence in range(BATCHES):
            if not (await op.once(n, "GetFinalProof", pb.BatchId(rollup="kestrel", sequence=sequence), patience=5)).answer:
                breaches.append(f"n{n} lacks the final proof of batch {sequence}")
    return breaches


L.run(main)
