"""reboots.py SEED [FOUNDERS] [OLD_DISKS or -] [SECONDS]: churn.py with three members at most, where every machine fails at once in each change.

All are rebooted, or all are killed, up to three times in a row. They come back one by one, in any order. What must hold is the same.
"""

from churn import *


class Reboots(Churn):
    most = 3

    async def storm(self, nodes, _seconds):
        for _ in range(self.rng.randint(1, 3)):
            await asyncio.sleep(self.rng.choice([0, 0.1, 0.5, 2]) * self.rng.random())
            for n in nodes:
                self.signal(n, signal.SIGSTOP)  # So that all fail at one moment.
            for n in nodes:
                self.crash(n)
            self.reboot(*(rebooted := nodes if self.rng.random() < 0.7 else self.rng.sample(nodes, self.rng.randrange(len(nodes)))))
            say(f"  killed {nodes}, rebooted {rebooted}")
            for n in self.rng.sample(nodes, len(nodes)):
                self.start(n)
                await asyncio.sleep(self.rng.choice([0, 0, 1.5]))


if __name__ == "__main__":
    (L := Reboots()).run(lambda: main(L, L.change))
