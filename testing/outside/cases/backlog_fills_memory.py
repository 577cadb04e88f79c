"""A backlog must be refused before it exhausts the coordinators' memory, and abandoning it must not cost the network its leader.

No prover runs. One operator, within the shipped limits, submits batches of 1,024 leaves and 200 bytes to each of four rollups, until
they are refused or 6,000 are open. Each coordinator has a large disk. None may grow by more than 1 GB, which is as much as
docs/bounds.md allows it for all uploads of batches and proofs. Then each rollup abandons its batches, and there may be no election.

    backlog_fills_memory.py [control] [batches=6000] [rollups=4]

`control` gives each batch one leaf.
"""

from desk import *

CONTROL = CONTROL or "control" in sys.argv
OPTIONS = dict(it.split("=") for it in sys.argv[1:] if "=" in it)
BATCHES, ROLLUPS, LEAVES = int(OPTIONS.get("batches", 6000)), int(OPTIONS.get("rollups", 4)), 1 if CONTROL else 1024
desk = Desk()
desk.history = collections.deque(maxlen=0)
# The open batches reserve far more than they write.
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1000g", "tmpfs", desk.folder], check=True)


def megabytes():
    return min(int(pathlib.Path(f"/proc/{desk.running[f'n{n}'].pid}/statm").read_text().split()[1]) for n in desk.nodes) * 4096 // 10**6


def metric(name):
    return float(re.search(rf"(?m)^coppice_{name} (\S+)", desk.get(0, "/metrics"))[1])


async def send(client, op, request, data=None):
    while (call := await client.once(client.anywhere(), op, request, data, 30)).answer is None and not call.refusal:
        await asyncio.sleep(0.1)
    return call


async def fill(operator, name):
    for sequence in range(BATCHES // ROLLUPS):
        data = [os.urandom(20) for _ in range(8)]
        submission = pb.Submission(batch=dict(rollup=name, sequence=sequence), data=blob(pack(data)), sealed_at=int(time.time() * 1000))
        if (await send(operator, "SubmitBatch", operator.sign(submit_extended=dict(submission=submission, leaves=LEAVES)), data)).refusal:
            return sequence
    return sequence + 1


async def main():
    operator, names = desk.client("operator", 10**13), [f"rollup{i}" for i in range(ROLLUPS)]
    await desk.up()
    for name in names:
        assert (await operator.order(register=actors.registration(name, 10, 0, 3_600_000, 10_000, 200))).answer
    before = megabytes()
    count = sum(await asyncio.gather(*(fill(operator, it) for it in names)))
    await asyncio.sleep(5)
    grown, reserved = megabytes() - before, metric("disk_reserved_bytes") / 1e6
    say(f"{count} open batches: {grown} MB more memory on each node, and {reserved:.0f} MB of disk reserved")
    term, began = metric("term"), time.time()
    calls = await asyncio.gather(*(send(operator, "Send", operator.sign(abandon=pb.Abandon(rollup=it, epoch=0, **{"from": 0}))) for it in names))
    assert all(it.answer for it in calls)
    took = time.time() - began
    await asyncio.sleep(5)
    elections = metric("term") - term
    say(f"abandoned in {took:.1f} s, with {elections:.0f} elections")
    memory = f"{count} open batches took {grown} MB of each coordinator's memory, 1 GB for each {reserved / max(grown, 1):.0f} GB of disk that they reserve"
    return [memory] * (grown > 1000) + [f"abandoning them stopped the log for {took:.1f} s, and cost {elections:.0f} elections"] * bool(elections)


desk.run(main)
