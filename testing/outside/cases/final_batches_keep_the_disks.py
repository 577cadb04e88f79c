"""final_batches_keep_the_disks.py [control]: an operator's own prover claims each of its leaves with all the extra time, and a second one proves them.

Three coordinators have 400 MiB each, on tmpfs, which needs root. The batches become final, and the operator sends more until it is refused.
`control` leaves out the first prover.

Must hold (P47, P58, and `out_of_space`'s wait of 30 s): an operator with no open batch keeps no other rollup out, once retention has passed.
"""

from desk import *
from storage_lab import own_mounts

own_mounts()
CONTROL, CAPABLE = "control" in sys.argv, dict(systems=["stand-in"], capabilities=["uneven_trees", "witnesses"])


class Small(Desk):
    def start(self, n, *flags):
        steps = "mv data old && mkdir data && mount -t tmpfs -o size=400m x data && cp -a old/. data"
        subprocess.run(steps, shell=True, cwd=self.folder / f"n{n}", check=True)
        super().start(n, *flags)


L, serials = Small(), itertools.count(1)


def free():
    return [shutil.disk_usage(L.folder / f"n{n}/data").free >> 20 for n in L.nodes]


async def submit(operator, sequence, size):
    """Whether a batch with one witness of this size is taken."""
    data = Planned([b"x"], [witness := os.urandom(size)])
    submission = pb.Submission(batch=dict(rollup=operator.name, sequence=sequence), data=blob(pack(data)), sealed_at=int(time.time() * 1000))
    call = await operator.once(0, "SubmitBatch", operator.sign(submit_extended=dict(submission=submission, leaves=1)), data, 10)
    if call.answer:
        assert (await actors.upload(operator, call.answer.admitted.batch, witness)).answer
    L.history.clear()
    return bool(call.answer)


async def claim_all(prover, sequences, **extra):
    """Claims one lease on each of these batches."""
    held = {}
    await prover.call("Send", prover.sign(announce=dict(serial=next(serials), slots=4096, **CAPABLE)))
    while len(held) < len(sequences):
        for offer in (await prover.call("GetProver", pb.AccountQuery(address=prover.address))).answer.assignments:
            if not offer.expires_at and offer.lease.job.batch.sequence in sequences:
                if kind((await prover.call("Send", prover.sign(claim=dict(lease=offer.lease, **extra)))).answer) == "leased":
                    held[offer.lease.job.batch.sequence] = offer
        await asyncio.sleep(0.05)
    await prover.call("Send", prover.sign(announce=dict(serial=next(serials), slots=0, **CAPABLE)))
    return held.values()


async def prove_all(prover, sequences):
    for offer in await claim_all(prover, sequences):
        assert (await prover.call("Deliver", prover.sign(deliver=dict(lease=offer.lease, proof=blob(proof := prove(offer.task)))), proof)).answer


async def main():
    hog, kestrel, staller, friend = map(L.client, ["hog", "kestrel", "staller", "friend"])
    await L.up()
    for operator in hog, kestrel:
        assert (await operator.order(register=actors.registration(operator.name, 0, 0, 600_000, 100, 200))).answer
    for prover in staller, friend:
        await prover.order(stake=actors.STAKE)
    for sequence in range(8):  # A network's first leases are very long.
        assert await submit(hog, sequence, 1)
        await prove_all([staller, friend][sequence % 2], [sequence])
    sequence, balance = 8, (await hog.account()).balance
    for size in 32, 32, 32, 16, 8, 4:
        first = sequence
        while await submit(hog, sequence, size << 20):
            sequence += 1
        if (new := range(first, sequence)) and not CONTROL:
            for offer in await claim_all(staller, new, extra_time=10**9):
                page = (await staller.call("ListAttempts", pb.AttemptsQuery(job=offer.lease.job))).answer
                await asyncio.sleep((page.open[0].due_at + 500 - page.lease_time) / 1000)
        await prove_all(friend, new)
        await L.see(30, lambda: L.is_final(f"hog/{sequence - 1}"), "final batches")  # noqa: B023
        say(f"{len(new)} batches of {size} MiB are final; MiB free: {free()}")
    await asyncio.sleep(60)
    say("MiB free:", free())
    if await submit(kestrel, 0, 16 << 20):
        return []
    said = await L.attempt("status")
    leases, now = (await staller.call("GetProver", pb.AccountQuery(address=staller.address))).answer.assignments, int(L.read("market")["lease_time"])
    say(said.out, re.findall(r".*space.*", L.log(0))[-2:])
    return [f"a minute after all batches were final another rollup's 16 MiB are refused; {len(leases)} leases on final batches expire in up to "
            f"{(max(it.expires_at for it in leases) - now) // 60_000} minutes, with bonds of {sum(it.bond for it in leases)}; the operator paid {balance - (await hog.account()).balance}"]


L.run(main)
