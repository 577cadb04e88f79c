"""One coordinator of three is paused for 8 s, while the others finish batches. It is then asked where their time went.

Must hold: "The parts add up to the time from the seal to finality" (docs/api.md, Where a batch's time went). A coordinator that
has not followed a batch may answer `not_found`. The sum may differ from the batch's own record by 3 s, for the clocks and the log's delay.
With `control` nobody is paused.
"""

from desk import *

L, ROUNDS, PAUSE_S, SLACK_MS = Desk(), 4, 8, 3000


async def main():
    operator, prover = L.client("kestrel"), L.client("honest")
    await L.up()
    await operator.order(register=actors.registration("kestrel", 0, 0, 5000, 100, 200))
    L.prover(prover)
    await asyncio.sleep(2)
    numbers = itertools.count()
    for _ in range(ROUNDS):
        victim = (await L.healthy() + 1) % 3
        operator.nodes = prover.nodes = [n for n in L.nodes if n != victim]
        operator.home = prover.home = operator.nodes[0]
        if not CONTROL:
            L.signal(victim, signal.SIGSTOP)
        batches, end = [], time.time() + PAUSE_S
        while time.time() < end - 4:
            batches.append((await actors.submit(operator, "kestrel", next(numbers), [b"a"])).answer.admitted.batch)
            await asyncio.sleep(0.5)
        await asyncio.sleep(end - time.time())
        L.signal(victim, signal.SIGCONT)
        await asyncio.sleep(2)
        assert await L.healthy() is not None
        wrong = []
        for batch in batches:
            record = (await operator.call("GetBatch", batch)).answer.record
            if split := (await operator.once(victim, "GetBatchTimes", batch, patience=10)).answer:
                total, true = sum(value for _, value in split.ListFields()), max(0, record.finality.at - record.sealed_at)
                say(f"batch {batch.sequence}: final after {true} ms, late={record.late}; the parts add up to {total} ms, with {split.transfer} of transfer")
                if abs(total - true) > SLACK_MS:
                    wrong.append(f"batch {batch.sequence} was final {true} ms after its seal, and its parts add up to {total} ms")
        if wrong:
            return wrong[:1]


L.run(main)
