"""cramped.py SEED [FOUNDERS] [OLD_DISKS or -] [SECONDS]: churn.py, where the disks of all members are short or full during each change.

Only the newcomers have room, as when a network moves to larger machines. The space comes back after a while. What must hold is the same.
"""

from churn import *


class Cramped(Churn):
    most = 5

    async def change(self):
        members, left = list(self.present), self.rng.choice([0, 4, 12, 24, 48]) << 20
        say(f"{members} have {left >> 20} MiB left")
        for n in members:
            self.shell(n, f"fallocate -l {max(1, shutil.disk_usage(self.folder / f'n{n}/data').free - left)} data/filler || true")
        await asyncio.sleep(self.rng.uniform(0, 3))
        change = asyncio.create_task(super().change())
        await asyncio.wait([change], timeout=25)
        say("the space is back, and the change is", "over" if change.done() else "not over")
        for n in members:
            self.shell(n, "rm -f data/filler")
        await change

    def harm_disk(self, n):
        """All have failed already."""


if __name__ == "__main__":
    (L := Cramped()).run(lambda: main(L, L.change))
