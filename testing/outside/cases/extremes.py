"""extremes.py [SEED] [NETWORKS]: networks of one node whose genesis rules have extreme values, and whose clients sign extreme requests.

Each network gets some rules set to a small or a huge value. A value that `genesis show` refuses is put back.

Must hold: whatever genesis file is taken, and whatever is signed, the node stays up, starts again, and passes the audit.
"""

import random
from council import *

SEED, NETWORKS = [*sys.argv[1:], *["1", "10"][len(sys.argv) - 1 :]]
del sys.argv[1:]  # Council would take the first for a port.
RNG, VALUES = random.Random(SEED), [0, 1, 2, 2**16 - 1, 10**6, 2**32 - 1, 2**40, 2**53, 2**63 - 1]
TIMING = {"speedup", "reading_interval", "version"}  # With others, a network is only too slow or too busy to try.


class Extreme(Council):
    def cli(self, *words):
        said = super().cli(*words)
        if words[:2] == ("genesis", "new"):
            path, self.rules = self.folder / "genesis.toml", {}
            names = [name for name in re.findall(r"(?m)^([a-z_]+) = \d+", path.read_text()) if name not in TIMING]
            for name in RNG.sample(names[:18], RNG.choice([0, 1, 2, 3])) + RNG.sample(names[18:], RNG.choice([0, 5, 20])):
                before, value = path.read_text(), RNG.choice(VALUES)
                path.write_text(re.sub(rf"(?m)^{name} = \d+", f"{name} = {value}", before))
                if (status := subprocess.run([STOCK, "genesis", "show", path], capture_output=True).returncode) == 0:
                    self.rules[name] = value
                else:
                    assert status != 101, f"`genesis show` panics at {name} = {value}"
                    path.write_text(before)
        return said


def reckless(client):
    """Makes a client change a field of some of the requests that it signs."""
    sign = client.sign

    def sign_recklessly(account=None, disguise=b"", **action):
        ((name, body),) = action.items()
        body = getattr(pb.Action(**action), name)
        while name != "hello" and RNG.random() < 0.3:
            falsify(body, RNG)
        return sign(account, disguise, **{name: body})

    client.sign = sign_recklessly
    return client


async def operate(me):
    for number in itertools.count():
        name, depth = f"{me.name}{'xyz'[number % 3] * (number // 3 + 1)}", RNG.randrange(4)
        works = [200, 200, 200, 2, 2**32, 86_400_000]
        await me.order(register=actors.registration(name, depth, RNG.choice([0, 0, 5000]), RNG.choice([1, 900, 600_000, 86_400_000]), 5, RNG.choice(works)))
        for _ in range(8):
            if not (rollup := (await me.call("GetRollup", pb.RollupQuery(name=name))).answer):
                break
            await me.call("GetQuote", pb.QuoteQuery(rollup=name, data_bytes=RNG.choice(VALUES), sealed_at=RNG.choice(VALUES)))
            await actors.submit(me, name, rollup.next_sequence, [b"x"] * 9, epoch=rollup.epoch, depth=RNG.choice([None, 0]))
            await asyncio.sleep(0.1)
            for read in ("GetBatch", pb.BatchId(rollup=name, sequence=rollup.next_sequence)), ("ListBatchesAtRisk", pb.RollupsQuery()), ("GetMarket", Empty()):
                await me.call(*read)
            if RNG.random() < 0.15:
                await me.call("Send", me.sign(abandon={"rollup": name, "epoch": rollup.epoch, "from": rollup.next_final}))


async def bank(me):
    while True:
        await me.order(**RNG.choice([dict(stake=10**7), dict(stake=10**7), dict(unbond=10**6), dict(withdraw=10**6), dict(transfer=dict(to=bytes(20), amount=1))]))
        await me.call("GetProverReport", pb.AccountQuery(address=me.address))
        await asyncio.sleep(0.3)


async def trial():
    lab = Extreme("extremes", 18000, 1)
    kinds = "honest", "forger", "quitter", "staller", "idler"
    operators, provers = ([reckless(lab.client(name, 10**17)) for name in names] for names in (["op", "rig"], [f"{kind}/0" for kind in kinds]))
    try:
        if await lab.up() is not None:
            tasks = actors.Tasks(operators[0])
            for client in provers:
                client.nodes = [0]
                tasks.create_task(actors.Prover(client, tasks, [], 4).run())
                tasks.create_task(bank(client))
            for client in operators:
                tasks.create_task(operate(client))
            await lab.until(RNG.choice([5, 5, 25]), lab.dead)
            await tasks.stop()
        say(lab.rules, sum(call.answer is not None for call in lab.history), "answers;", lab.status(0).get("applied"), "entries")
        if not lab.dead():
            lab.kill(0)
            lab.start(0)
            await lab.healthy(15)
        if lab.dead() or "panicked" in lab.log(0):
            return [f"with {lab.rules} the node failed: {lab.log(0)[lab.log(0).find('panicked') :][:300] or lab.log(0)[-300:]!r}"]
        said = await asyncio.to_thread(lab.tool, "audit", "--timeout", "10s")
        return [f"with {lab.rules} the audit gives {said[-300:]!r}"] * (not said.startswith("rc=0"))
    finally:
        lab.end(lab.running)
        shutil.rmtree(lab.memory)
        shutil.rmtree(lab.folder / "n0/data")


async def main():
    broken = []
    for _ in range(int(NETWORKS)):
        broken += (found := await trial())
        for line in found:
            say(line)
    return broken


Lab("extremes", 18000).run(main)
