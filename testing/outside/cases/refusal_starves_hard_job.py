"""A sound job needs 60 s, where 1.2 s were declared, and the prover with most stake refuses its rollup.

Eight honest provers take the rollup. As in slow_fleet.py, each says that it is out of time when it is offered too short a lease,
and proves the job on the first that is long enough. With `control` the rich prover refuses another rollup, and acts like the rest.

Must hold (docs/leases.md, "if a panel runs out of time, a new panel gets overtime"; docs/guarantees.md, "Batches meet their
deadlines"): the job gets such a lease, and the batch becomes final.
"""

from desk import *

L, WINDOW, PATIENCE, NEEDED_MS, WORK_MS = Desk(), 180, 270, 60_000, 1200


class Slow(Honest):
    longest = 0

    async def work(self, offer):
        Slow.longest = max(Slow.longest, offer.time_allowed)
        if offer.time_allowed > NEEDED_MS * 1.1:
            return await super().work(offer)
        await asyncio.sleep(1)
        await self.me.call("Send", self.me.sign(give_back=dict(lease=offer.lease, cause=pb.FAILURE_CAUSE_OUT_OF_TIME)))


async def main():
    operator, pace = L.client("heron"), NEEDED_MS / WORK_MS
    rich = Slow(L, "rich", 1, pace, refused_rollups=["tern" if CONTROL else "heron"])
    provers = [rich, *(Slow(L, i, 1, pace) for i in range(8))]
    await L.up()
    assert (await rich.me.order(stake=10**10)).answer
    for prover in provers:
        L.create_task(prover.run())
    await operator.order(register=actors.registration("heron", 0, 0, WINDOW * 1000, 5, WORK_MS))
    assert await L.until(30, lambda: L.read("market")["headroom"]["provers"] == "9")
    assert (await actors.submit(operator, "heron", 0, [b"a"])).answer
    began = time.time()
    if await L.until(PATIENCE, lambda: L.is_final("heron/0")):
        return say(f"it was final after {time.time() - began:.0f} s, on a lease of {Slow.longest // 1000} s")
    state = "shown as failing" if L.record("heron/0")["failing"] else "neither final nor failing"
    return [f"after {PATIENCE} s the batch is {state}, and its longest offer was of {Slow.longest // 1000} s, in a window of {WINDOW} s"]


L.run(main)
