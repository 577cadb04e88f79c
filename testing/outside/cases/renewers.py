"""renewers.py [COUNT]: so many accounts renew their offers of one leaf of 50 MB, and never claim it. Then an honest prover joins.

Must hold (promises 12 and 17): once all their offers are due, the newcomer is offered the job.
"""

from council import *

COUNT = int([*sys.argv[1:], 18][0])
del sys.argv[1:]  # Council would take the first for a port.
L, LEAF_BYTES, PATIENCE_MS = Council("renewers", 19200, 1), 50_000_000, 20_000


class Renewer(actors.Prover):
    async def work(self, offer):
        await self.me.call("Send", self.me.sign(claim=dict(lease=offer.lease, is_renewal=True)))
        await asyncio.Future()


async def main():
    operator, honest = L.client("kestrel"), L.client("honest")
    renewers = [Renewer(L.client(f"renewer/{i}"), L, [], 1) for i in range(COUNT)]
    assert await L.up() is not None
    for each in renewers:
        L.create_task(each.run())
    await operator.order(register=actors.registration("kestrel", 0, 0, 7_200_000, 5, 200))
    await asyncio.sleep(2)
    assert (await actors.submit(operator, "kestrel", 0, [os.urandom(LEAF_BYTES)])).answer

    async def attempts():
        return (await operator.call("ListAttempts", pb.AttemptsQuery(job=dict(batch=dict(rollup="kestrel"), position={})))).answer

    await L.until(240, lambda: all(each.seen for each in renewers))
    say(len(offers := (await attempts()).open), "offers are open")
    newcomer, due = L.prover(honest), max((await attempts()).lease_time, *(it.due_at for it in offers))
    while not newcomer.seen:
        if (await attempts()).lease_time > due + PATIENCE_MS:
            return [f"{len(offers)} renewed offers keep the job from a newcomer, {PATIENCE_MS // 1000} s after the last was due"]
        await asyncio.sleep(0.5)


L.run(main)
