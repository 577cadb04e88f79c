"""meetings.py PART: stock daemons prove a tight and a loose rollup in spans, with early witnesses and workers, while a feature is used.

Must hold: every admitted batch ends with a valid proof, no honest daemon is slashed, the audit passes, and so does the part's own promise.

    restore    Each node in turn is backed up, lost with its folder, and restored (170, 171).
    rollback   All are lost, and go back to one backup, which must have every write from before it began (170).
    drain      Machines are switched off as soon as `prover drain --wait` returns. The export then equals the ledger (172, 173).
    early      Witnesses race their batches, also rival and refused ones, while gateways and workers are killed (174).
    mishaps    Daemons are paused and killed past their leases' expiry, and make good. The farm's others work on (42, 164).
    old        Daemons and the command line of the previous release take part (63).
    upgraded   The previous release founds the network, which upgrades but keeps its workers. Then come `early` and `restore`.
"""

import csv, random
from functools import partial
from desk import *
from proofs import RECURSIVE, carried

PART = sys.argv[1]
IS_OLD = PART == "upgraded"
D, RNG, broken = Desk(workers=2, founder=previous_release() if IS_OLD else STOCK), random.Random(1), []
WINDOWS = dict(tight=12_000, loose=600_000)
actors.SYSTEMS.update(dict.fromkeys(WINDOWS, "stand-in" if IS_OLD else RECURSIVE))
RULES = {name: actors.registration(name, 3, 60_000, window, 3, 60) for name, window in WINDOWS.items()}
admitted: dict[tuple[str, int], Planned] = {}
MACHINES = "m0", "m1", "m2"


def want(holds: object, otherwise: str) -> object:
    if not holds:
        say("BREACH:", otherwise)
        broken.append(otherwise)
    return holds


def start_machine(name: str) -> None: D.daemon(name, "--machine", name, "--slots", 8, account="farm")
def machine(name: str) -> dict: return D.read(f"provers/{D.address['farm']}/machines/{name}")
def busy_machine() -> str | None: return next((name for name in MACHINES if any(it["expires_at"] for it in machine(name).get("assignments", []))), None)
def has_ended(batch: str) -> bool: return any(map(D.record(batch).get, ("finality", "failing")))
def wins_without(name: str) -> int: return sum(int(machine(it)["tally"]["won"]) for it in MACHINES if it != name)
def fresh() -> Planned: return Planned([os.urandom(50) for _ in range(40)], [os.urandom(RNG.choice([900, 150_000])) for _ in range(8)])


async def bring(me: Client, batch: "pb.BatchId", witness: bytes, node: int) -> Call:
    await asyncio.sleep(RNG.uniform(0, 0.03))
    return await actors.upload(me, batch, witness, node)


async def send(me: Client, batch: "pb.BatchId", data: Planned, node: int) -> tuple[Planned, Call, list[Call]]:
    submission = actors.submit(me, batch.rollup, batch.sequence, data, node, leaves=8)
    call, *uploads = await asyncio.gather(submission, *(bring(me, batch, it, node) for it in data.witnesses))
    return data, call, uploads


async def operate(name: str, going: list[bool]) -> None:
    """Sends each batch's witnesses beside it. In the part `early`, a rival with the same number shares half of them."""
    me, sequence = operators[name], sum(key[0] == name for key in admitted)
    while going:
        batch, rivals = pb.BatchId(rollup=name, sequence=sequence), [fresh() for _ in range(1 + (PART == "early"))]
        rivals[-1].witnesses[:4] = rivals[0].witnesses[:4]
        sent = await asyncio.gather(*(send(me, batch, data, me.anywhere()) for data in rivals))
        winners = [(data, uploads) for data, call, uploads in sent if call.answer]
        named = {it for data, _ in winners for it in data.witnesses}
        want(len(winners) <= 1, f"two batches are {name}/{sequence}")
        for data, _, uploads in sent:
            want(all(it in named for it, call in zip(data.witnesses, uploads, strict=True) if call.answer), f"a witness that {name}/{sequence} does not name was acknowledged")
        for data, uploads in winners:
            admitted[name, sequence], sequence = data, sequence + 1
            for witness in (it for it, call in zip(data.witnesses, uploads, strict=True) if not call.answer):
                call = await actors.upload(me, batch, witness)
                is_needless = call.refusal == "not_awaited" and await asyncio.to_thread(D.is_final, f"{name}/{batch.sequence}")
                want(call.answer or is_needless, f"a witness of {name}/{batch.sequence} is refused: {call.refusal}")
        await asyncio.sleep(0.5)


async def pay(going: list[bool]) -> None:
    while going:
        await payer.order(transfer=dict(to=bytes(20), amount=1))


def payments() -> int: return sum(c.who == "payer" and c.op == "Send" and c.answer is not None for c in D.history)


async def back_up(n: int, file: str) -> None:
    want((said := await D.must("coordinator", "backup", file, "--config", f"n{n}/node.toml", "--json")).json["is_current"], f"a serving node's backup is stale: {said}")
    await D.must("coordinator", "verify-backup", file)


async def lose_and_restore(n: int, file: str) -> None:
    shutil.rmtree(D.folder / f"n{n}")
    await D.must("coordinator", "restore", file, f"n{n}")
    D.skew(n, 0)


async def restore() -> None:
    for n in D.nodes:
        await back_up(n, f"{n}.tar")
        await asyncio.sleep(3)
        D.reboot(n)
        await lose_and_restore(n, f"{n}.tar")
        D.start(n)
        want(await D.healthy() is not None, f"node {n} is not whole after its restore")
        want("damaged" not in D.log(n), f"node {n} found its backup damaged")


async def rollback() -> None:
    await D.see(60, busy_machine, "a lease")
    for name in MACHINES: D.running[name].send_signal(signal.SIGSTOP)
    await asyncio.sleep(3)
    follower, paid, had = (await D.healthy() + 1) % 3, payments(), dict(admitted)
    await back_up(follower, "last.tar")
    for name in MACHINES: D.running[name].send_signal(signal.SIGCONT)
    await asyncio.sleep(5)
    D.reboot(*D.nodes)
    for task in D.tasks: task.cancel()
    D.end(MACHINES)
    await lose_and_restore(follower, "last.tar")
    for n in set(D.nodes) - {follower}: shutil.rmtree(D.folder / f"n{n}/data")
    for n in [follower, *D.nodes, *D.nodes]: await D.must("coordinator", "rollback", "rollback.toml", "--config", f"n{n}/node.toml")
    for n in D.nodes: D.start(n)
    want(await D.healthy(120) is not None, "the network is not whole after the rollback")
    await D.must("coordinator", "accept-rollback")
    want((nonce := (await payer.account()).next_nonce) >= paid, f"{paid} payments were acknowledged before the backup, and it has {nonce}")
    want(all(D.record(f"{name}/{number}") for name, number in had), "a batch from before the backup is lost")
    for name in MACHINES: start_machine(name)
    for name in WINDOWS:
        rollup = D.read(f"rollups/{name}")
        for sequence in range(int(rollup["next_final"]), int(rollup["next_sequence"])):
            for witness in admitted[name, sequence].witnesses: await actors.upload(operators[name], pb.BatchId(rollup=name, sequence=sequence), witness)
            want(await D.until(120, partial(has_ended, batch := f"{name}/{sequence}")), f"{batch} was open in the backup, and is neither final nor failing")
            if not D.is_final(batch):
                abandon = operators[name].sign(abandon={"rollup": name, "from": sequence})
                want((call := await operators[name].call("Send", abandon)).answer, f"{batch} cannot be abandoned: {call.refusal}")
                break
    for name, sequence in list(admitted):
        if not D.is_final(f"{name}/{sequence}"): del admitted[name, sequence]


async def drain() -> None:
    for turn in range(9):
        name = await D.see(60, busy_machine, "a lease")
        await D.must("prover", "drain", name, "--wait", "--account", "farm")
        if turn % 3:
            want(await D.until(40, lambda it=D.running[name]: it.poll() == 0), f"{name} was drained, and did not exit with 0")
        D.end([name])
        held = await asyncio.to_thread(machine, name)
        want(not held["assignments"] and not held["owed"], f"{name} holds work after its drain")
        start_machine(name)
        await D.see(60, lambda it=name: machine(it)["slots"], f"the return of {name}")


async def early() -> None:
    for n in [*D.nodes] * 2:
        D.end([worker := RNG.choice(D.workers_of(n))])
        await asyncio.sleep(2)
        D.kill(n)
        await asyncio.sleep(RNG.choice([0, 3]))
        D.start(n)
        D.start_worker(worker)
        want(await D.healthy() is not None, f"node {n} is not whole")
        await asyncio.sleep(2)


async def mishaps() -> None:
    for _ in range(7):
        D.running[name := await D.see(60, busy_machine, "a lease")].send_signal(signal.SIGSTOP)
        await asyncio.sleep(RNG.choice([3, 14, 14]))
        before = wins_without(name)  # By now the leases that they held at the stop have ended.
        want(await D.until(60, lambda it=name, least=before: wins_without(it) > least), f"while {name} stands still, its farm's other machines win nothing")
        D.running[name].send_signal(signal.SIGCONT)
        if RNG.random() < 0.5:
            D.end([name])
            start_machine(name)


async def old() -> None:
    program = previous_release()
    D.daemon("veteran", "--slots", 4, program=program)
    await D.must("rollup", "register", "heron", "--depth", 2, "--leaf-work", "50ms", "--merge-work", "20ms", "--window", "9s", "--proof-bytes", 100_000, "--account", "heron", program=program)
    for i in range(4): (D.folder / f"w{i}").write_bytes(os.urandom(200_000))
    plan = D.file("plan.json", [json.dumps(dict(leaves=[dict(witness=f"w{i}") for i in range(4)]))])
    for _ in range(8):
        said = await D.attempt("batch", "submit", "--plan", plan, D.file("txs", range(40)), "--wait", "--account", "heron", program=program)
        want(said.status in (0, 4), f"the old command line: {said}")
    for words in ["status"], ["audit"], ["rollup", "show", "heron"], ["prover", "status", "--account", "veteran"], ["ledger", "totals", "--account", "farm"], ["batch", "status", "tight/0"]:
        say(words, await D.attempt(*words, program=program))
    want(int(D.read(f"provers/{D.address['veteran']}")["tally"]["won"]), "the old daemon has won nothing")
    want(D.quit("veteran") == 0, "the old daemon did not stop cleanly")


async def upgraded() -> None:
    await D.upgrade()
    for name in MACHINES[1:]:
        want(D.quit(name) == 0, f"{name} did not stop cleanly")
        start_machine(name)
    D.start_worker = lambda name: D.spawn(name, previous_release(), "worker", "run", "--config", name)
    await early()
    await restore()


async def check_export() -> None:
    rows = list(csv.DictReader((await D.must("ledger", "export", "--account", "farm")).out.splitlines()))
    for name in MACHINES:
        paid = int(machine(name)["tally"]["rewards"])
        exported = sum(int(it["received"]) for it in rows if (it["machine"], it["reason"]) == (f"'{name}", "reward"))
        want(paid == exported, f"{name} has earned {paid}, and the export has {exported}")


async def main() -> list[str]:
    global operators, payer
    operators, payer = {name: D.client(name, 10**13) for name in WINDOWS}, D.client("payer")
    D.wallets("farm", "veteran", "heron")
    await D.up()
    for name, me in operators.items():
        assert (await me.order(register=RULES[name])).answer
    for name in MACHINES: start_machine(name)
    going = [True]
    for load in pay(going), *(operate(name, going) for name in WINDOWS): D.create_task(load)
    await D.see(120, lambda: D.is_final("tight/2"), "a third final batch")
    await globals()[PART]()
    going.clear()
    for ended in await asyncio.gather(*D.tasks, return_exceptions=True): assert not isinstance(ended, Exception), repr(ended)
    say(f"{len(admitted)} batches were admitted")
    for (name, sequence), data in admitted.items():
        if not want(await D.until(90, partial(D.is_final, f"{name}/{sequence}")), f"{name}/{sequence} is not final: {D.read(f'batches/{name}/{sequence}')}"): break
        batch = pb.BatchId(rollup=name, sequence=sequence)
        admission, proof = (await payer.call("GetBatch", batch)).answer.record.admission, (await payer.call("GetFinalProof", batch)).answer
        checked = proof and (wire if IS_OLD else carried).check_final(RULES[name].profile, batch_key(batch), admission.start, data, proof.bytes, 8)
        want(checked and checked[0] == admission.end, f"the proof of {name}/{sequence} is not valid")
    want(await D.until(100, lambda: not int(D.read(f"accounts/{D.address['farm']}")["bonded"])), "a bond is still locked")
    want(not D.slashes(), f"honest daemons were slashed: {D.slashes()[:2]}")
    want(not D.dead(), f"these have exited: {D.dead()}")
    want((said := await D.attempt("audit", "--full")).status == 0, f"the audit: {said}")
    await check_export()
    say(D.read(f"provers/{D.address['farm']}")["tally"])
    return broken


D.run(main)
