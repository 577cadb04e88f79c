"""slow_fleet.py [TIMES]: each of eight provers needs so many times the declared work, in a window of two hours.

As the stock daemon does, each says that it is out of time when it is offered too short a lease. It takes the first that is long enough.

Must hold (promise 35): they could prove the job well within its window, so the batch is never shown as failing, and they get such a lease.
"""

from council import *

TIMES = int([*sys.argv[1:], 60][0])
del sys.argv[1:]  # Council would take the first for a port.
L, WORK_MS, PATIENCE = Council("slow_fleet", 19000, 1), 1200, 180


class Slow(actors.Prover):
    longest = 0

    async def work(self, offer):
        Slow.longest = max(Slow.longest, offer.time_allowed)
        if offer.time_allowed > TIMES * WORK_MS:
            return await super().work(offer)
        await self.me.call("Send", self.me.sign(give_back=dict(lease=offer.lease, cause=pb.FAILURE_CAUSE_OUT_OF_TIME)))


async def main():
    operator, provers = L.client("kestrel"), [Slow(L.client(f"honest/{i}"), L, [], 1) for i in range(8)]
    assert await L.up() is not None
    for prover in provers:
        prover.speed = 0  # Only the length of the lease is in question, so they need not wait it out.
        L.create_task(prover.run())
    await operator.order(register=actors.registration("kestrel", 0, 0, 7_200_000, 5, WORK_MS))
    await asyncio.sleep(2)
    assert (await actors.submit(operator, "kestrel", 0, [b"a"])).answer
    end = time.time() + PATIENCE
    while not (batch := (await operator.call("GetBatch", pb.BatchId(rollup="kestrel"))).answer.record).HasField("finality"):
        if batch.HasField("failing") or time.time() > end:
            state = "shown as failing" if batch.HasField("failing") else f"not proved after {PATIENCE} s"
            return [f"the batch is {state}, and its longest offer was of {Slow.longest // 1000} s"]
        await asyncio.sleep(0.1)
    say(f"it was proved on a lease of {Slow.longest // 1000} s")


L.run(main)
