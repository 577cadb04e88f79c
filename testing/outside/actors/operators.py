"""Operators of rollups, honest and otherwise."""
import asyncio, contextlib, itertools, time

from wire import *

# name: depth, padding, window in ms, backlog limit, a leaf's ms, mean seconds between bursts, most batches in one, transactions
ROLLUPS = {"kestrel": (5, 0, 120_000, 40, 200, 4, 1, [1, 7, 31, 33, 2000]), "mossgate": (8, 0, 600_000, 20, 200, 40, 1, [40_000]),
           "tern": (2, 0, 600, 1, 1200, 4, 6, [1, 3, 50]), "heron": (1, 100_000, 120_000, 60, 200, 2, 2, [1, 2, 900]),
           "lark": (0, 0, 4000, 30, 1200, 0.7, 1, [1]),  # Always has a batch whose deadline is near.
           "kite": (0, 0, 600_000, 30, 200, 1, 1, [1]),  # Seals only during outages.
           "wren": (3, 0, 120_000, 5, 1200, 1, 2, [1, 9, 40]),  # Abandons and rewinds.
           "osprey": (2, 20_000, 600_000, 200, 200, 2, 1, [1, 9, 300]),  # Has long proofs, uneven trees and witnesses.
           "plover": (2, 0, 120_000, 3, 400, 1, 1, [1, 9]),  # Changes its terms, its hot keys and its owner.
           "finch": (2, 0, 120_000, 2, 200, 1, 1, [9]),  # Has one batch that only the farm may take, and perhaps one at the new price.
           "swift": (2, 0, 5000, 2, 1200, 1, 1, [1, 20])}  # Uses the command line.


IN_SPANS = ("kestrel", "mossgate", "tern", "heron", "wren", "osprey")  # In a run with spans, these have the recursive stand-in.
SYSTEMS = {}  # By rollup, its proof system, unless that is the plain stand-in.


def registration(name, depth, padding, window, limit, work):
    profile = pb.Profile(system=SYSTEMS.get(name, "stand-in"), depth=depth, settings=b"".join(map(varint, [work, work // 2, padding, 0])))
    return pb.Registration(name=name, profile=profile, start=bytes(32), window=window, backlog_limit=limit)


def submit(client, rollup, sequence, transactions, node=None, account=None, epoch=None, leaves=None, max_fee=None, label=None, **more):
    submission = pb.Submission(batch=dict(rollup=rollup, sequence=sequence, epoch=epoch), data=blob(pack(transactions)), sealed_at=int(time.time() * 1000), **more)
    action = dict(submit_extended=dict(submission=submission, leaves=leaves, max_fee=max_fee)) if (leaves, max_fee) != (None, None) else dict(submit=submission)
    if label: action = dict(submit_labelled=dict(submission=action["submit_extended"], label=label))
    return client.call("SubmitBatch", client.sign(account, **action), transactions, node)


def upload(client, batch, witness, node=None):
    return client.call("UploadBlob", client.sign(upload=dict(target=dict(witness=batch), blob=blob(witness))), witness, node)


def transactions_for(me): return [me.rng.randbytes(me.rng.choice([0, 9, 100])) for _ in range(me.rng.choice(ROLLUPS[me.name][-1]))]
def rest(me, until): return asyncio.sleep(min(me.rng.expovariate(1 / (gap := ROLLUPS[me.name][5])), 2 * gap, max(0, until - time.time())))
def quote(me, batch, depth=None): return me.once(me.anywhere(), "GetQuote", pb.QuoteQuery(rollup=me.name, data_bytes=len(pack(batch)), depth=depth, leaves=declared(batch)))


async def operator(me, impostor, until):
    """Resends, equivocates and skips, while an impostor tries its rollup too."""
    *settings, _, burst, _ = ROLLUPS[me.name]
    await me.order(register=registration(me.name, *settings))
    await impostor.order(register=registration(me.name.translate(str.maketrans("lo", "1\u043e")).replace("e", "\u0435"), *settings))
    rng, sent = me.rng, []
    def fresh(): return transactions_for(me)
    while time.time() < until:
        for _ in range(rng.randint(1, burst)):
            n, batch, (a, b) = len(sent), fresh(), me.some(2)
            old = rng.randrange(n or 1)
            trick = rng.choice(["quote", "quote", "twice", "equivocate", "gap", "impostor"] + ["repeat", "rewrite"] * (n > 0))
            extra = {"twice": lambda: submit(me, me.name, n, batch, b), "equivocate": lambda: submit(me, me.name, n, fresh(), b),
                     "gap": lambda: submit(me, me.name, n + rng.choice([1, 1000]), fresh(), b), "repeat": lambda: submit(me, me.name, old, sent[old], b),
                     "rewrite": lambda: submit(me, me.name, old, fresh(), b), "quote": lambda: quote(me, batch),
                     "impostor": lambda: submit(impostor, me.name, n, fresh(), b, rng.choice([None, me.address]))}[trick]
            call, _ = await asyncio.gather(submit(me, me.name, n, batch, a), extra())
            if call.answer or call.refusal == "batch_conflict": sent.append(batch)
            await me.once(me.anywhere(), "GetBatch", pb.BatchId(rollup=me.name, sequence=n))
        await rest(me, until)


async def planner(me, until):
    """Submits trees of any size, mostly with witnesses, and half with labels. Each witness comes late, and may come twice, or after false bytes under its name."""
    await me.order(register=registration(me.name, *ROLLUPS[me.name][:5]))
    rng, n, common = me.rng, 0, me.rng.randbytes(30_000)  # Many leaves and batches share one witness.
    async def bring(batch, witness):
        await asyncio.sleep(rng.choice([0, 0, 1, 5]))
        if rng.random() < 0.2:
            await me.once(me.anywhere(), "UploadBlob", me.sign(upload=dict(target=dict(witness=batch), blob=blob(witness))), bytes(len(witness)))
            await asyncio.sleep(1)
        await asyncio.gather(*(upload(me, batch, witness, node) for node in me.some(rng.choice([1, 1, 2]))))
        await me.once(me.anywhere(), "GetBatch", batch)
    async with asyncio.TaskGroup() as uploads:
        while time.time() < until:
            leaves, batch = rng.choice([1, 2, 3, 4, 5, 6, 7, 11, rng.randint(9, 33)]), transactions_for(me)
            if rng.random() < 0.7: batch = Planned(batch, [common if rng.random() < 0.15 else rng.randbytes(rng.choice([0, 40, 8192, 8193, 50_000, 300_000])) for _ in range(leaves)])
            await me.once(me.anywhere(), "GetQuote", pb.QuoteQuery(rollup=me.name, data_bytes=len(pack(batch)), leaf_count=leaves, witness_bytes=witness_bytes(batch)))
            if (await submit(me, me.name, n, batch, me.anywhere(), leaves=leaves, label=n % 2 and f"blocks {n} to {n + leaves}")).answer:
                for witness in dict.fromkeys(filter(None, witnesses_of(batch))): uploads.create_task(bring(pb.BatchId(rollup=me.name, sequence=n), witness))
                n += 1
            await rest(me, until)


async def opportunist(me, until):
    """Seals a batch whenever no node has answered for eight seconds, and leaves a copy waiting at each."""
    await me.order(register=registration(me.name, *ROLLUPS[me.name][:5]))
    for sequence in itertools.count():
        with contextlib.suppress(TimeoutError):
            while time.time() < until: await within(8, asyncio.gather(me.call("GetMarket", Empty()), asyncio.sleep(0.3)))
            return
        batch = transactions_for(me)
        request = me.sign(submit=dict(batch=dict(rollup=me.name, sequence=sequence), data=blob(pack(batch)), sealed_at=int(time.time() * 1000)))
        await me.everywhere("SubmitBatch", request, batch)


async def reorganiser(me, hot, impostor, until):
    """Abandons, rewinds and varies its depth and work, by its own key and its hot key, and replays what it signed in earlier epochs."""
    await me.order(register=registration(me.name, *ROLLUPS[me.name][:5]))
    await me.order(authorize=dict(address=hot.address))
    rng, hot.owner, past = me.rng, me.address, []
    while time.time() < until:
        rollup = (await me.call("GetRollup", pb.RollupQuery(name=me.name))).answer
        n, epoch, signer, batch = rollup.next_sequence, rollup.epoch, rng.choice([me, hot]), transactions_for(me)
        how = dict(epoch=epoch or None, depth=rng.choice([None, None, 0, 2]))
        if how["depth"] == 2: batch.insert(0, declare([rng.choice([2, 400, 1200]) for _ in range(4)]))
        if n and rng.random() < 0.2:  # To the end of a batch that may not be final, or to a state that never was.
            after = rng.randrange(max(0, rollup.next_final - 3), n)
            status = (await me.call("GetBatch", pb.BatchId(rollup=me.name, sequence=after))).answer
            how["rewind"] = dict(after=after, state=status.record.admission.end if status and rng.random() < 0.8 else rng.randbytes(32))
        await quote(me, batch, how["depth"])
        calls = [submit(signer, me.name, n, batch, me.anywhere(), **how)]
        if rollup.next_final < n and rng.random() < 0.3:  # It races with finality, with the submission, and with itself.
            abandon = pb.Abandon(rollup=me.name, epoch=epoch, **{"from": rng.randrange(rollup.next_final, n)})
            calls += [me.call("Send", signer.sign(abandon=abandon), node=node) for node in me.some(2)]
            calls.append(impostor.call("Send", impostor.sign(rng.choice([None, me.address]), abandon=abandon)))
        if past: calls.append(me.call(*rng.choice(past), node=me.anywhere()))
        if epoch and rng.random() < 0.2: calls.append(submit(me, me.name, n, transactions_for(me), epoch=epoch - 1))
        past += [(c.op, c.request, c.data) for c in await asyncio.gather(*calls) if c.answer is not None]
        await me.call("GetMarket", Empty())  # So the record has a lease time that is after any abandon.
        await rest(me, until)


async def reformer(me, heir, rival, until):
    """Caps its fees, changes its terms, rotates its hot keys, and hands its rollup back and forth. Others try the same."""
    await me.order(register=registration(name := me.name, *ROLLUPS[name][:5]))
    rng, n, owner, other, keys, past = me.rng, 0, me, heir, {me: [], heir: []}, []

    def change_terms(client, first):
        new = registration(name, 0, 0, rng.randrange(120_000, 600_000), rng.randint(1, 4), rng.choice([200, 400, 1200]))
        terms = dict(system="stand-in", settings=new.profile.settings, window=new.window, backlog_limit=new.backlog_limit)
        return client.order(set_terms={"rollup": name, "from": first, "terms": terms})

    async def rotate_keys():
        keys[owner].append(new := owner.with_hot_key())
        await owner.order(add_hot_key=new.address)
        if len(keys[owner]) < 3: return
        await owner.order(revoke_hot_key=(old := keys[owner].pop(rng.randrange(3))).address)
        await submit(old, name, n, transactions_for(me), me.anywhere())

    while time.time() < until:
        batch, signer, trick = transactions_for(me), rng.choice([owner, *keys[owner]]), rng.choice(["cap", "terms", "terms", "keys", "owner"])
        most, meanwhile = None, []
        if trick == "cap" and (cost := (await quote(me, batch)).answer):
            await submit(signer, name, n, batch, me.anywhere(), max_fee=(most := cost.fee + cost.handling_fee) - 1)
        if trick == "terms" and len((await me.call("GetRollup", pb.RollupQuery(name=name))).answer.versions) < 4:
            meanwhile = [change_terms(owner, max(0, n + rng.choice([-1, 0, 0, 1, 3]))), change_terms(other, n + 1)]
        call, *_ = await asyncio.gather(submit(signer, name, n, batch, me.anywhere(), max_fee=most), *meanwhile)
        while call.answer is None:  # A copy of a refused request could still apply, so nothing changes until the batch is in.
            await asyncio.sleep(0.3)
            call = await submit(signer, name, n, batch)
        n, past = n + 1, past + [call] * (signer is owner)
        if trick == "keys": await rotate_keys()
        if trick == "owner":
            await owner.order(offer_rollup=dict(rollup=name, to=other.address))
            await asyncio.gather(rival.order(accept_rollup=name), other.order(accept_rollup=name))
            owner, other = other, owner
            await submit(other, name, n, transactions_for(me), me.anywhere())
            for old in past[-3:]: await me.call(old.op, old.request, old.data, me.anywhere())
        if rng.random() < 0.5: await rest(me, until)
