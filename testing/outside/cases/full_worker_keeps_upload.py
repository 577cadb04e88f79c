"""Another program fills a worker's disk while an operator uploads witnesses, and one of the three coordinators is down.

Must hold (docs/runbook.md, "A worker fails"): a worker whose disk is full "is given no new blobs", and (docs/data-plane.md)
"The choice of a worker never changes an outcome". Its coordinator has a second worker and its own disk, both with space.
So every witness must be stored within 100 s of tries. `control` leaves the disk alone. It mounts a tmpfs, which takes root.
"""

from desk import *
from storage_lab import own_mounts

own_mounts()


class SmallDisk(Desk):
    def start_worker(self, name):
        if name == "n0w0":
            (disk := self.folder / name / "data").mkdir(exist_ok=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "x", disk], check=True)
            return Council.start_worker(self, name)  # With the default settings.
        super().start_worker(name)


L, LIMIT = SmallDisk(workers=2), 100


def fill(path, free):
    with open(path, "wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(path.parent).free - free)


async def main():
    osprey, disk = Witnessed(L), L.folder / "n0w0/data"
    await L.up()
    await osprey.admit([10_000] * 1000)
    L.end([name for name in L.running if name.startswith("n2")])
    L.present = osprey.operator.nodes = L.present[:2]
    assert await L.healthy() is not None
    for witness in osprey.witnesses[:10]:
        assert await osprey.bring(witness, [0], 120, 40)
    fill(disk / "earlier", 250 << 20)  # It has room for plenty still.
    await asyncio.sleep(2)
    waiting, stuck = osprey.witnesses[10:], []

    async def upload():
        while waiting:
            if not await osprey.bring(witness := waiting.pop(), L.present, LIMIT, 20):
                return stuck.append(osprey.witnesses.index(witness))

    uploads = asyncio.gather(*(upload() for _ in range(4)))
    await asyncio.sleep(0.2)
    if not CONTROL:
        await asyncio.to_thread(fill, disk / "filler", 30 << 20)
    await uploads
    say("workers:", [(it["name"], it.get("trouble")) for it in L.status(0)["workers"]], "repairing:", L.repairing())
    if stuck:
        for witness in waiting[:20]:
            assert await osprey.bring(witness, [0], 120, 40)
        return [f"the witnesses of the leaves {stuck} were turned away for {LIMIT} s by every live coordinator, while other witnesses are stored"]


L.run(main)
