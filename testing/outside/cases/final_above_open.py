"""A prover is slow on a rollup's oldest batch, so the later ones become final together, while many readers poll the page.

Must hold (docs/guarantees.md): no page of batches has a final batch above an open one.
"""

import multiprocessing
from council import *

L, SECONDS, READERS, DEPTH = Council("page", 12000, 3), 60, 30, 16
is_polling, pages, wrong = (multiprocessing.Value("i", 0) for _ in range(3))


async def poll(port):
    while not is_polling.value: await asyncio.sleep(0.005)
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    while True:
        while not is_polling.value: await asyncio.sleep(0.005)
        writer.write(b"GET /v1/batches/tern?limit=%d HTTP/1.1\r\nHost: x\r\n\r\n" % DEPTH)
        head = await reader.readuntil(b"\r\n\r\n")
        body = await reader.readexactly(int(re.search(rb"(?i)content-length: (\d+)", head)[1]))
        are_final = [bool(re.search(rb'"finality": ?{', batch)) for batch in body.split(b'"record"')[1:]]
        pages.value += bool(are_final)
        if are_final != sorted(are_final): wrong.value += 1


async def keep_polling(port):
    while True:
        with contextlib.suppress(OSError, asyncio.IncompleteReadError): await poll(port)


async def crowd(port): await asyncio.gather(*(keep_polling(port) for _ in range(READERS)))


async def main():
    operator, prover, proved, released = L.client("op"), L.client("honest"), set(), asyncio.Event()
    operator.nodes = prover.nodes = range(3)
    await L.up()
    await operator.order(register=actors.registration("tern", 0, 0, 600_000, 20, 1000))

    class SlowOnTheOldest(actors.Prover):
        async def work(self, offer):
            await prover.call("Send", prover.sign(claim=dict(lease=offer.lease, terms=terms(offer))))
            if offer.lease.job.batch.sequence % DEPTH == 0: await released.wait()
            await self.deliver(offer, prove(offer.task))
            proved.add(offer.lease.job.batch.sequence)

    L.create_task(SlowOnTheOldest(prover, L, [], 32).run())
    first, until = 0, time.time() + SECONDS
    while time.time() < until:
        released.clear()
        numbers, first = range(first, first + DEPTH), first + DEPTH
        for n in numbers: assert (await actors.submit(operator, "tern", n, [b"x%d" % n])).answer
        patience = time.time() + 3
        while not proved >= set(numbers[1:]) and time.time() < patience: await asyncio.sleep(0.01)
        is_polling.value = 1
        await asyncio.sleep(0.01)
        released.set()
        while (await operator.call("GetRollup", pb.RollupQuery(name="tern"))).answer.next_final < first: await asyncio.sleep(0.01)
        is_polling.value = 0
    say(pages.value, "pages")
    assert pages.value, "no page was read"
    return wrong.value and [f"{wrong.value} pages have a final batch above an open one"]


for port in L.ports: multiprocessing.Process(target=lambda port: asyncio.run(crowd(port)), args=(port,), daemon=True).start()
L.run(main)
