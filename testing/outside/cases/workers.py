"""workers.py FAULT [WORKERS]: five coordinators' workers hold witnesses and long proofs that nobody has used yet, and then fail.

Must hold (promises 95 and 97 to 101): the batch ends with a valid proof, no accepted job is redone, and nobody is slashed, after these.

    in_turn   The workers are lost for good, two coordinators' at a time, as soon as `status --wait` returns. Each repair takes under 30 s.
    revoked   The same, but they are revoked and keep running. None gets its link back, even after its coordinator's restart.
    drained   All drain at once, and their disks are deleted.
    minority  The gateway and each other coordinator in turn lose all their disks as the last witness is acknowledged, and stay away.
    hasty     Thirty times, two coordinators' workers come back with empty or old disks, the moment that nobody shows `repairing`.
    grown     Three members become five. Two of the first three are then lost for good.
    shrunk    Five members become three. The leavers' disks are deleted, and one more is lost for good.
    away      All are dead for longer than a lease that has been claimed, and come back with their disks.
    all       All lose their disks at once. The batch is shown as failing, and its operator abandons it and submits it again.
    bounds    Nothing fails. The trees have 1,023 and 1,024 leaves, and a witness has 64 MiB. Anything larger is refused.
"""

from council import *

FAULT, WORKERS = [*sys.argv[1:], "2"][:2]
del sys.argv[1:]  # Council would take the first for a port.
L, REPAIR_S, LEAVES = Council("workers", 18700, *[3, 2] if FAULT == "grown" else [5], links=True), 30, 21
L.workers = int(WORKERS)
RULES = actors.registration("osprey", 2, 0 if FAULT == "bounds" else 100_000, 900_000, 20, 200)
broken = []


def want(holds, otherwise):
    if not holds:
        say("BREACH:", otherwise)
        broken.append(otherwise)
    return holds


def start_prover():
    machine = actors.Prover(prover, fleet, [], 16)
    machine.speed = 0
    fleet.create_task(machine.run())


async def await_batch(batch, test, limit=120):
    end = time.time() + limit
    while not test(status := (await operator.call("GetBatch", batch)).answer) and time.time() < end:
        await asyncio.sleep(0.2)
    return status


async def admit(sequence, data, epoch=None):
    return await actors.submit(operator, "osprey", sequence, data, epoch=epoch, leaves=len(data.witnesses))


def fresh(sizes=(200_000,) * LEAVES):
    return Planned([os.urandom(50) for _ in range(100)], [os.urandom(size) for size in sizes])


async def bring(batch, witnesses, node=None):
    calls = await asyncio.gather(*(actors.upload(operator, batch, it, operator.anywhere() if node is None else node) for it in witnesses if it))
    assert all(call.answer is not None for call in calls), [call.refusal for call in calls]


async def finish(batch, data):
    start_prover()
    status = await await_batch(batch, lambda it: it.record.HasField("finality"))
    await fleet.stop()
    if not want(status.record.HasField("finality"), f"batch {batch.sequence} is not final: {[level.proved for level in status.levels]} are proved"):
        return
    proof, admission = (await within(30, operator.call("GetFinalProof", batch))).answer, status.record.admission
    profile = pb.Profile(system="stand-in", depth=admission.depth, settings=RULES.profile.settings)
    checked = proof and check_final(profile, batch_key(batch), admission.start, data, proof.bytes, len(data.witnesses))
    if want(checked and checked[0] == admission.end, f"the proof of batch {batch.sequence} is not valid"):
        say(f"batch {batch.sequence} is final, and its proof of {len(data.witnesses)} leaves is valid")


async def half_proved():
    """Every other leaf is proved. The rest have only their witnesses, and no prover."""
    batch = (await admit(0, data := fresh())).answer.admitted.batch
    await bring(batch, data.witnesses[::2])
    start_prover()
    await await_batch(batch, lambda it: it.levels[0].proved >= len(data.witnesses[::2]))
    await asyncio.sleep(3)
    await fleet.stop()
    offered = {notice.offered.lease.job.position.index for c in L.history if c.op == "Work" for notice in c.answer.notices if kind(notice) == "offered"}
    want(offered == set(range(0, LEAVES, 2)), f"the even leaves have witnesses, and {sorted(offered)} were offered")
    await bring(batch, data.witnesses[1::2])
    return batch, data


async def lose_workers(*nodes):
    L.end(names := L.workers_of(*nodes))
    for name in names:
        shutil.rmtree(L.folder / name / "data")


async def in_turn():
    batch, data = await half_proved()
    for nodes in (0, 1), (2, 3), (4,):
        began = time.time()
        if FAULT == "revoked":
            for name in L.workers_of(*nodes):
                L.cli("worker", "revoke", name, "--config", f"{name[:2]}/node.toml")
            want(await L.until(10, lambda: all(L.status(n).get("workers") == [] for n in nodes)), "a revoked worker kept its link")
        else:
            await lose_workers(*nodes)
        said = L.tool("status", "--wait", timeout=REPAIR_S)
        say(f"{nodes} lost their workers, and had repaired after {time.time() - began:.1f} s")
        want(said.startswith("rc=0"), f"no repair in {REPAIR_S} s: {said}")
    L.kill(*L.nodes)  # What was only in memory does not count.
    for n in L.nodes:
        L.start(n)
    if FAULT == "revoked":
        await asyncio.sleep(10)
        want(all(L.status(n).get("workers") == [] for n in L.nodes), "a revoked worker has its link again")
        await lose_workers(*L.nodes)
    await finish(batch, data)


async def drained():
    batch, data = await half_proved()
    for name in (names := L.workers_of(*L.nodes)):
        L.running[name].terminate()
    want(not any(statuses := [L.running[name].wait(70) for name in names]), f"the workers' exit statuses are {statuses}")
    L.kill(*L.nodes)
    await lose_workers(*L.nodes)
    for n in L.nodes:
        L.start(n)
    await finish(batch, data)


async def minority():
    for sequence, lost in enumerate(itertools.combinations(L.nodes, 2)):
        batch = (await admit(sequence, data := fresh([200_000, 40, 8192, 8193, 2_000_000]))).answer.admitted.batch
        await bring(batch, data.witnesses, lost[0])
        L.reboot(*lost)
        await lose_workers(*lost)
        await finish(batch, data)
        for n in lost:
            await L.copy(None, f"n{n}/data")
            L.start(n)
        for name in L.workers_of(*lost):
            L.start_worker(name)
        if not want(await L.healthy() is not None, f"{lost} did not recover") or broken:
            return


async def hasty():
    batch, data = await half_proved()
    late = (await admit(1, more := fresh([20_000] * 300))).answer.admitted.batch
    rng = random.Random(0)
    for turn in range(30):
        uploads = asyncio.create_task(bring(late, more.witnesses[turn::30]))
        await asyncio.sleep(rng.uniform(0, 0.1))
        L.end(names := L.workers_of(*(nodes := rng.sample(L.nodes, 2))))
        L.kill(*(restarted := nodes[: rng.randrange(3)]))
        for name in names:
            disk, old, spare = (L.folder / name / it for it in ("data", "old", "spare"))
            disk.rename(spare)
            old.rename(disk) if old.exists() and rng.random() < 0.3 else shutil.rmtree(old, ignore_errors=True)
            spare.rename(old)
        for n in restarted:
            L.start(n)
        for name in names:
            L.start_worker(name)
        if not want(await L.healthy(REPAIR_S) is not None, f"no repair in {REPAIR_S} s, in turn {turn}: {[L.status(n).get('repairing') for n in L.nodes]}"):
            return
        await uploads
    await finish(batch, data)
    await finish(late, more)


async def resized():
    batch, data = await half_proved()
    if FAULT == "grown":
        await L.renew_members(None, 3, 4)
        L.add_workers(3), L.add_workers(4)
    for leaver in (3, 4) if FAULT == "shrunk" else ():
        for n in range(3):
            assert (said := L.consent(n, "remove", L.addresses[leaver], *["--wait"] * (n == 2))).startswith("rc=0"), said
        L.running[f"n{leaver}"].wait(60)
        await lose_workers(leaver)
        L.present = range(3)
    assert await L.healthy() is not None
    L.kill(*(lost := L.present[: len(L.present) // 2]))
    await lose_workers(*lost)
    operator.nodes = prover.nodes = L.present
    await finish(batch, data)


async def claim_one():
    """An honest prover's lease, which is claimed before its inputs are fetched."""
    machine, offers = actors.Prover(prover, fleet, [], 1), asyncio.Queue()
    machine.work = offers.put
    fleet.create_task(machine.run())
    while offer := await offers.get():
        if (receipt := (await prover.call("Send", prover.sign(claim=dict(lease=offer.lease)))).answer) and kind(receipt) == "leased":
            await fleet.stop()
            return offer


async def starve(offer):
    """Waits for the end of a lease whose inputs nobody has."""
    while not (ended := [it for it in (await prover.call("ListAttempts", pb.AttemptsQuery(job=offer.lease.job))).answer.ended if it.lease == offer.lease]):
        assert (await prover.once(prover.anywhere(), "GetInputs", offer.lease.job)).answer is None, "a copy is left"
        await asyncio.sleep(1)
    say(f"the lease of {offer.time_allowed} ms ended as {kind(ended[0].outcome)}")


async def away():
    batch, data = await half_proved()
    offer = await within(60, claim_one())
    L.end(names := L.workers_of(*L.nodes))
    await within(200, starve(offer))
    for name in names:
        L.start_worker(name)
    await finish(batch, data)


async def every_copy():
    batch, data = await half_proved()
    offer = await within(60, claim_one())
    await lose_workers(*L.nodes)
    say("every copy is lost")
    await within(200, starve(offer))
    status = await await_batch(batch, lambda it: it.record.HasField("failing"))
    want(status.record.failing.cause == pb.FAILURE_CAUSE_INPUTS_LOST, "the batch is not shown as failing for lost inputs")
    say(L.tool("batch", "status", "osprey/0"))
    assert (await operator.call("Send", operator.sign(abandon=dict(rollup="osprey")))).answer
    batch = (await admit(0, data, epoch=1)).answer.admitted.batch
    await bring(batch, data.witnesses)
    await finish(batch, data)
    want((said := L.tool("status", "--wait", timeout=90)).startswith("rc=0"), f"the nodes are still repairing: {said}")


async def bounds():
    for sizes in [0] * 1025, [2**26 + 1]:
        want((await admit(0, fresh(sizes))).refusal, f"a batch of {len(sizes)} leaves, with witnesses of {sizes[0]} bytes, was accepted")
    for sequence, sizes in enumerate([[0, 0, 9000] * 341, [0] * 1024, [2**26]]):
        batch = (await admit(sequence, data := fresh(sizes))).answer.admitted.batch
        await bring(batch, data.witnesses)
        await finish(batch, data)


async def main():
    global operator, prover, fleet  # A client belongs to the loop in which it is made.
    operator, fleet = L.client("osprey"), actors.Tasks(prover := L.client("honest"))
    assert await L.up(make_good=0) is not None
    assert (await operator.order(register=RULES)).answer is not None
    await prover.order(stake=100 * actors.STAKE)
    stages = dict(in_turn=in_turn, revoked=in_turn, drained=drained, minority=minority, hasty=hasty, grown=resized, shrunk=resized)
    await dict(stages, away=away, all=every_copy, bounds=bounds)[FAULT]()
    entries = []
    while page := (await operator.call("GetLedger", pb.LedgerQuery(**{"from": len(entries)}))).answer.entries:
        entries += page
    want(not (slashes := [lease_key(e.reason.slash) for e in entries if kind(e.reason) == "slash"]), f"the honest prover was slashed for {slashes}")
    paid = [job_key(e.reason.reward.job) for e in entries if kind(e.reason) == "reward"]
    want(len(paid) == len(set(paid)), "a job was paid twice")
    assert not (errors := [c.answer for c in L.history if c.op == "actor failed"]), errors[0]
    return broken


L.run(main)
