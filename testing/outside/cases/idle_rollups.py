"""Rollups that are registered and never used must not slow the others down. docs/bounds.md calls `GetMarket` one short read.

Three coordinators and four stock daemons serve twenty rollups, which each seal a batch of four leaves every second, with a window
of 10 s. As the SDK does, an operator asks a majority for the market's time before it signs. Then 60,000 more are registered,
which never seal a batch, and the same load is sent again. Every batch must be on time, and a coordinator's CPU for each may at most double.

    idle_rollups.py [control] [rollups=60000]

`control` sends as many transfers in place of the registrations.
"""

import statistics
from desk import *

CONTROL = CONTROL or "control" in sys.argv
OPTIONS = dict(it.split("=") for it in sys.argv[1:] if "=" in it)
ROLLUPS, BUSY, SECONDS, WINDOW, PAYERS = int(OPTIONS.get("rollups", 60_000)), 20, 30, 10, 200
desk = Desk()
desk.history = collections.deque(maxlen=0)


def cpu():
    stats = (pathlib.Path(f"/proc/{desk.running[f'n{n}'].pid}/stat").read_text().split() for n in desk.nodes)
    return sum(int(it[13]) + int(it[14]) for it in stats) / 100 / len(desk.nodes)


async def operate(client, sent, times):
    """Seals on schedule. A batch's window runs from its seal, also while the one before it is being sent."""
    began, seals = time.time() + client.rng.random(), []
    for i in range(SECONDS):
        await asyncio.sleep((sealed := began + i) - time.time())
        if time.time() > began + SECONDS + 30:
            times.append(time.time() - sealed)
            continue
        await asyncio.gather(*(client.once(n, "GetMarket", Empty(), patience=20) for n in client.some(2)))
        data = [os.urandom(50) for _ in range(8)]
        submission = dict(batch=dict(rollup=client.name, sequence=sent[client.name]), data=blob(pack(data)), sealed_at=int(sealed * 1000))
        request = client.sign(submit=submission)
        while not (call := await client.once(client.anywhere(), "SubmitBatch", request, data, 20)).answer:
            assert not call.refusal, call.refusal
        seals.append((sent[client.name], sealed))
        sent[client.name] += 1
    return client, seals


async def measure(operators, sent):
    before = cpu()
    await asyncio.sleep(5)
    idle, reads = (cpu() - before) / 5, []
    for _ in range(9):
        reads.append((call := await operators[0].once(0, "GetMarket", Empty(), patience=20)).end - call.start)
    before, times = cpu(), []
    sealed = await asyncio.gather(*(operate(it, sent, times) for it in operators))
    await desk.see(120, lambda: desk.read("market").get("headroom", {}).get("open_batches") in (0, "0"), "the last batches")
    spent = (cpu() - before) / sum(len(it[1]) for it in sealed)
    for client, seals in sealed:
        for sequence, at in seals:
            record = (await client.call("GetBatch", pb.BatchId(rollup=client.name, sequence=sequence))).answer.record
            times.append(record.finality.at / 1000 - at)
    late = sum(it > WINDOW for it in times)
    say(f"idle: {idle:.2f} cores a node; GetMarket: {statistics.median(reads) * 1000:.1f} ms; {spent * 1000:.1f} ms of CPU a batch and node;",
        f"median {statistics.median(times):.1f} s, slowest {max(times):.1f} s, {late} of {len(times)} late")
    return spent, late, len(times)


async def register(payer, names):
    for nonce, name in enumerate(names):
        order = dict(transfer=dict(to=bytes(20), amount=1)) if CONTROL else dict(register=actors.registration(name, 2, 0, 600_000, 10, 200))
        request = payer.sign(order=pb.Order(nonce=nonce, instruction=order))
        while not (call := await payer.once(payer.home, "Send", request, patience=20)).answer:
            assert not call.refusal, call.refusal


async def main():
    operators, payers = [desk.client(f"busy{i}") for i in range(BUSY)], [desk.client(f"payer{i}") for i in range(PAYERS)]
    desk.wallets("farm")
    await desk.up()
    for i in range(4):
        desk.daemon(f"m{i}", "--machine", f"m{i}", "--slots", 16, account="farm", stake=10**10)
    await desk.see(60, lambda: all("announced" in desk.text(f"m{i}") for i in range(4)), "the daemons")
    for it in operators:
        assert (await it.order(register=actors.registration(it.name, 2, 0, WINDOW * 1000, 100, 200))).answer
    sent = collections.Counter()
    first, late, _ = await measure(operators, sent)
    assert not late, "this machine is too slow for the load alone"
    await asyncio.gather(*(register(it, [f"idle{n}" for n in range(i, ROLLUPS, PAYERS)]) for i, it in enumerate(payers)))
    say(f"{ROLLUPS} orders have applied")
    await asyncio.sleep(5)
    spent, late, count = await measure(operators, sent)
    verdict = f"beside {ROLLUPS} idle rollups, {late} of {count} batches were late, and each took {spent / first:.1f} times the CPU"
    return [verdict] * bool(late or spent > 2 * first)


desk.run(main)
