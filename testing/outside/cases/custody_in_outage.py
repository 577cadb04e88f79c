"""custody_in_outage.py: batches whose custody an outage has put off past their deadlines are late, and dated after it.

A rollup's first batch straggles, so the batches behind it are proved and wait. Just after the first one is proved, two of three
coordinators are killed. One of them comes back 10 s after the last deadline. The judge of the main run then dates the batches.
"""

from desk import Desk, actors, announce, asyncio, blob, kind, pb, prove, re, say, terms, time

from custody import Outage
from judge import Verdict, times
from record import Record, by_name

BATCHES, WINDOW_MS, PAST = 200, 45_000, 10
L = Desk()


async def prove_all_but_the_first(prover):
    """Gives a function that delivers the first batch's root."""
    await prover.order(stake=10**9)
    await announce(prover, 32)
    proved, straggler = set(), []

    async def deliver(offer):
        proof = prove(offer.task)
        return (await prover.call("Deliver", prover.sign(deliver=dict(lease=offer.lease, proof=blob(proof), terms=terms(offer))), proof)).answer

    async def work(offer):
        await prover.call("Send", prover.sign(claim=dict(lease=offer.lease, terms=terms(offer))))
        number, is_root = offer.lease.job.batch.sequence, offer.lease.job.position.level == 1
        if is_root and number == 0:
            straggler[:] = [offer]
        elif (answer := await deliver(offer)) and is_root and kind(answer.delivered) == "won":
            proved.add(number)

    async with asyncio.timeout(30):
        while len(proved) < BATCHES - 1 or not straggler:
            await asyncio.gather(*map(work, (await prover.call("GetProver", pb.AccountQuery(address=prover.address))).answer.assignments))
    return lambda: deliver(straggler[0])


def until_the_first_is_final(node):
    while float(re.search(r"(?m)^coppice_open_batches (\S+)", L.get(node, "/metrics"))[1]) == BATCHES:
        pass


async def main():
    operator, prover, auditor = L.client("kestrel"), L.client("prover"), L.client("auditor")
    await L.up()
    operator.home = prover.home = auditor.home = leader = await L.healthy()
    auditor.note("setup", None, dict(names={}))
    assert (await operator.order(register=actors.registration("kestrel", 1, 0, WINDOW_MS, BATCHES, 200))).answer is not None
    for n in range(BATCHES):
        assert (call := await actors.submit(operator, "kestrel", n, [b"pay %d" % n, b"pay"])).answer, call.refusal
    last_deadline = call.answer.admitted.deadline / 1000

    L.create_task((await prove_all_but_the_first(prover))())
    await asyncio.to_thread(until_the_first_is_final, leader)
    L.kill(*(followers := [n for n in L.present if n != leader]))
    assert time.time() < last_deadline - 10, "the staging was too slow"
    outage = Outage(L, followers)
    await asyncio.sleep(last_deadline + PAST - time.time())
    ended = time.time()
    L.start(followers[0])
    await L.see(60, lambda: L.is_final(f"kestrel/{BATCHES - 1}"), "the last batch's finality")

    batches = [pb.BatchId(rollup="kestrel", sequence=n) for n in range(BATCHES)]
    await outage.note_lacked(auditor, batches, ended)
    for batch in batches:
        await auditor.call("GetBatch", batch)
    await auditor.call("GetRollup", pb.RollupQuery(name="kestrel"))
    record = Record(by_name(L.history))
    say(f"no majority had the final proofs of {len(record.calls['unstored'])} of {BATCHES} batches")
    assert 0 < len(record.calls["unstored"]) < BATCHES, "the outage missed its moment"
    verdict = Verdict(record, [times.deadlines])
    assert not verdict.errors, verdict.errors
    return [f"{assertion}: {len(breaches)} times, such as {breaches[0]}" for assertion, breaches in verdict.broken.items()]


L.run(main)
