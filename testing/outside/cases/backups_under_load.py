"""backups_under_load.py SEED: three coordinators with workers are backed up at random moments, under load, while one after another is killed, paused or wiped.

Must hold (170): a node that has met no fault for a while can be backed up, and `verify-backup` agrees with `backup`. After a rollback to a
backup that was called whole, with no other disk and no worker, every final batch has its proof, and the ledger begins as it did before that backup.
"""

import random
from desk import *
from proofs import RECURSIVE

D, NAMES, ROUNDS = Desk(workers=1), ("kestrel", "mossgate", "tern"), 3
rng = random.Random(int(sys.argv[1]))
actors.SYSTEMS.update(dict.fromkeys(NAMES[:2], RECURSIVE))


async def seal(me: Client) -> None:
    for sequence in itertools.count():
        while not (await actors.submit(me, me.name, sequence, [os.urandom(50) for _ in range(20)])).answer:
            await asyncio.sleep(0.3)
        await asyncio.sleep(0.25)


async def strike(n: int) -> None:
    """Ends as soon as the node is back, and so before it has caught up."""
    say(fault := rng.choice(["kill", "pause", "wipe"]), n)
    if fault == "pause": D.running[f"n{n}"].send_signal(signal.SIGSTOP)
    else: D.kill(n)
    await asyncio.sleep(rng.uniform(1, 8))
    if fault == "wipe": shutil.rmtree(D.folder / f"n{n}/data")
    if fault == "pause": D.running[f"n{n}"].send_signal(signal.SIGCONT)
    else: D.start(n)


async def ledger(me: Client, length: int | None = None) -> list[bytes]:
    entries, length = [], length or (await me.call("GetMarket", Empty())).answer.supply.next_serial
    while len(entries) < length and (page := (await me.call("GetLedger", pb.LedgerQuery(**{"from": len(entries), "limit": 1000}))).answer) and page.entries:
        entries += [it.SerializeToString() for it in page.entries]
    D.history.clear()
    return entries[:length]


async def back_up(me: Client, n: int, file: str, must_succeed: bool) -> list[tuple[int, str, list[bytes]]]:
    """The backup, if it is called whole, with the ledger that it must hold."""
    before = await ledger(me)
    say(file, said := await D.attempt("coordinator", "backup", file, "--config", f"n{n}/node.toml", "--json"))
    if said.status != 0:
        assert "not_whole" in said.err and not must_succeed, said
        return []
    await D.must("coordinator", "verify-backup", file)
    return [(n, file, before if said.json["is_current"] else [])]


async def roll_back(n: int, file: str) -> None:
    D.reboot(*D.present)
    D.end(list(D.running))
    for it in D.present: shutil.rmtree(D.folder / f"n{it}/data")
    await D.must("coordinator", "restore", file, f"n{n}")
    for it in n, *D.present, *D.present: await D.must("coordinator", "rollback", f"{file}.toml", "--config", f"n{it}/node.toml")
    for it in D.present: D.start(it)
    await D.see(90, lambda: all(D.status(it).get("ready") for it in D.present), "service")


async def lacks_proof(me: Client, name: str, sequence: int) -> bool:
    for n in [*D.present] * 2:
        if (await me.once(n, "GetFinalProof", pb.BatchId(rollup=name, sequence=sequence), patience=10)).answer: return False
    return True


async def main() -> list[str]:
    operators, whole, broken = [D.client(name, 10**13) for name in NAMES], [], []
    D.wallets("farm")
    await D.up()
    for me in operators:
        assert (await me.order(register=actors.registration(me.name, 2, 60_000, 600_000, 40, 60))).answer
        D.create_task(seal(me))
    D.daemon("farm", "--slots", 16)
    await D.see(90, lambda: D.is_final("tern/5"), "final batches")
    for turn in range(ROUNDS):
        whole += await back_up(me, rng.choice(D.present), f"calm{turn}.tar", must_succeed=True)
        await strike(n := rng.choice(D.present))
        await asyncio.sleep(rng.uniform(0, 3))
        whole += await back_up(me, n, f"struck{turn}.tar", must_succeed=False)
        assert await D.healthy() is not None
    for task in D.tasks: task.cancel()

    for n, file, before in rng.sample(whole, 2):
        await roll_back(n, file)
        finals = [(name, it) for name in NAMES for it in range(int(D.read(f"rollups/{name}")["next_final"]))]
        lost = [f"{name}/{it}" for name, it in finals if await lacks_proof(me, name, it)]
        say(f"{file}: {len(finals)} final batches, and {len(before)} entries from before it")
        broken += [f"after a rollback to {file}, {lost} are final with no proof"] * bool(lost)
        broken += [f"after a rollback to {file}, the ledger is another"] * bool(before and await ledger(me, len(before)) != before)
    return broken


D.run(main)
