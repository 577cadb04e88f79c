"""No history is lost, and no answer changes, while history stores are slow, out, wrong, moved and given up. Usage: history_stores.py SEED

Three nodes have 300 MiB of forgeries in their stores, and final proofs both before and after those. Each fault strikes once, in a random order.
One that takes copies from a node strikes the next node as soon as `coppice status --wait` has returned, so a node that is whole too soon loses history.
While a store fails, a read may fail too. After each fault every ledger entry, final proof and piece of evidence must be as it first was.
"""

import hashlib, random
from store_lab import *

lab, rng, BATCHES = StoreLab("history-stores", 7400), random.Random(int(sys.argv[1])), 200
truth, broken = {}, []


async def add_batches():
    first = await final()
    for sequence in range(first, first + BATCHES):
        assert (await actors.submit(me, me.name, sequence, [b"x"] * 4)).answer

    async def are_final(): return await final() == first + BATCHES
    assert await lab.until(are_final, 120)


async def final(): return (await me.call("GetRollup", pb.RollupQuery(name=me.name))).answer.next_final


async def questions():
    entries = (await me.call("GetMarket", Empty())).answer.supply.next_serial
    return [
        *(("GetFinalProof", pb.BatchId(rollup=me.name, sequence=it)) for it in range(await final())),
        *(("GetSlash", lease) for lease, _ in bulk.slashed.values()),
        *(("GetLedger", pb.LedgerQuery(**{"from": it, "limit": 100})) for it in range(0, entries - 100, 100)),
    ]


async def unanswered(asked, nodes, patience):
    """Asks each question of one node after another, and holds the first answer against all earlier ones."""

    async def ask(method, query):
        for n in nodes:
            call = await me.once(n, method, query, patience=patience)
            if call.answer:
                parts = call.answer.entries if method == "GetLedger" else [call.answer]
                digest = hashlib.sha256(b"".join(it.SerializeToString() for it in parts)).digest()
                if truth.setdefault((method, query.SerializeToString()), digest) != digest:
                    broken.append(f"node {n} gives another answer to {method} than was given before")
                return []
        return [(method, query)]

    return [it for at in range(0, len(asked), 16) for left in await asyncio.gather(*(ask(*it) for it in asked[at : at + 16])) for it in left]


async def until_whole():
    said = await asyncio.to_thread(lab.tool, "status", "--wait", "--timeout", "240s", timeout=250)
    assert said.startswith("rc=0"), (said, lab.brief())


def objects(n): return [name for name in lab.s3()["objects"] if name.startswith(f"/{lab.stores.get(n)}/")]


async def for_a_while(asked, **trouble):
    """A node restarts in the midst of it."""
    lab.s3(**trouble)
    await unanswered(rng.sample(asked, 32), rng.sample(lab.nodes, 1), 5)
    lab.kill(n := rng.choice(lab.nodes))
    lab.start(n)
    await asyncio.sleep(rng.uniform(3, 12))
    lab.s3(latency=0, errors=[], unreadable=[], garbles=None)
    await until_whole()


async def in_turn(change):
    for n in rng.sample(lab.nodes, 3):
        lab.kill(n)
        await change(n)
        lab.start(n)
        await until_whole()


async def wipe(n): await lab.copy(None, f"n{n}/data")
async def give_up(n): lab.s3(delete=objects(n)), lab.stores.pop(n)


async def move(n):
    """The copy lacks the oldest volume on every node, and the old bucket goes."""
    names, old, lab.stores[n] = objects(n), lab.stores[n], lab.stores[n] + "-moved"
    oldest = next(name for name in names if "/objects/" in name)
    lab.s3(copy=[[name, name.replace(old, lab.stores[n], 1)] for name in names if name != oldest])
    lab.s3(delete=names)


async def main():
    global me, bulk
    me, bulk = lab.client("kestrel"), Bulk(lab)
    lab.wallet("prover")
    assert await lab.up() is not None
    lab.daemon("prover", 16)
    assert (await me.order(register=actors.registration(me.name, 0, 0, 600_000, 3000, 10))).answer
    await add_batches()
    await bulk.age()
    await add_batches()
    assert not await unanswered(asked := await questions(), lab.nodes, 15)
    faults = dict(
        slow=lambda: for_a_while(asked, latency=rng.choice([0.1, 1, 4])),
        out=lambda: for_a_while(asked, errors=[[rng.choice(["*", "PUT"]), "bucket", rng.choice([0, 403, 503]), -1]]),
        wrong=lambda: for_a_while(asked, garbles=rng.choice(["bucket", "bucket0", "catalog"])),
        unreadable=lambda: for_a_while(asked, unreadable=[it for n in lab.nodes for it in objects(n) if "catalog" in it or rng.random() < 0.2]),
        moved=lambda: in_turn(move),
        wiped=lambda: in_turn(wipe),
    )
    for name, fault in [*rng.sample(list(faults.items()), len(faults)), ("given up", lambda: in_turn(give_up))]:
        await fault()
        if lost := await unanswered(await unanswered(asked, rng.sample(lab.nodes, 3), 15), lab.nodes, 30):
            return [*broken, f"after the fault '{name}' all say that they are whole, and none answers {len(lost)} of {len(asked)} questions"]
        say(f"{name}: all {len(asked)} answers are there")
    return sorted(set(broken))


lab.run(main)
