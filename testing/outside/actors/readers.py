"""Readers of the market and of its history, over gRPC and JSON."""
import asyncio, contextlib, http.client, itertools, json, time, urllib.request

from wire import *
from .operators import ROLLUPS


async def reader(me, node, latest):
    """Keeps asking one node, whatever state it is in, about the newest batches."""
    while True:
        name = me.rng.choice(["tern", "lark", "wren", *ROLLUPS])
        batch = pb.BatchId(rollup=name, sequence=max(0, latest.get(name, 0) + me.rng.randint(-1, 2)))
        call = await me.once(node, *me.rng.choice([("GetRollup", pb.RollupQuery(name=name)), ("GetBatch", batch), ("GetBatch", batch), ("GetFinalProof", batch),
                                                   ("ListBatches", pb.BatchesQuery(rollup=name, limit=6)), ("ListSlashes", pb.RecentQuery(limit=5)),
                                                   ("ListRollups", pb.RollupsQuery(after="z")), ("GetMarket", Empty()), ("GetNodeStatus", Empty())]))
        await asyncio.sleep(0.05 if node in me.nodes or call.answer is not None else 0.25)


def fetch(port, path, headers={}):
    return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(urllib.request.Request(f"http://127.0.0.1:{port}/v1/{path}", headers=headers), timeout=2)


async def json_watcher(me, ports, path):
    """Follows server-sent events on one node after another, for a second or two each."""
    def listen(node, last):
        ids, end = [], time.time() + 1
        with contextlib.suppress(OSError, http.client.HTTPException), fetch(ports[node], path, {"Last-Event-ID": last} if last else {}) as lines:
            for line in itertools.takewhile(lambda _: time.time() < end, lines):
                if line.startswith(b"id:") and line.endswith(b"\n"): ids.append(line[3:].strip().decode())
        return ids
    last = None
    while True:
        if ids := await asyncio.to_thread(listen, node := me.anywhere(), last):
            me.note("json events", node, list(map(int, ids)), path)
            last = ids[-1]
        await asyncio.sleep(0.1)


async def json_reader(me, ports):
    def get(node, name):
        try:
            return json.load(fetch(ports[node], f"rollups/{name}"))
        except (OSError, http.client.HTTPException):
            return None
    while True:
        node, name, start = me.anywhere(), me.rng.choice(["tern", "lark", "wren"]), time.time()
        if found := await asyncio.to_thread(get, node, name):
            answer = pb.Rollup(**{field: int(found[field]) for field in ("next_sequence", "next_final", "next_cursor", "epoch")})
            me.history.append(Call(me.name, "GetRollup", node, start, time.time(), pb.RollupQuery(name=name), None, answer, None))
        await asyncio.sleep(0.1)


async def watcher(me, name, latest):
    query = pb.WatchQuery(rollup=name)
    async for news in me.follow("WatchRollup", lambda: query):
        for event in news.events:
            query.cursor = event.cursor + 1
            if event.change == pb.BATCH_CHANGE_FINAL: latest[name] = event.batch.admission.batch.sequence


async def bookkeeper(me):
    query = pb.LedgerQuery()
    async for page in me.follow("FollowLedger", lambda: query):
        if page.entries: setattr(query, "from", page.next)


async def auditor(me, node, addresses, trees=True):
    """Reads everything that is kept for good from one node, and notes what it would not give. It gives up after five such things."""
    missing = []

    async def insist(what, attempt):
        for _ in range(5 if len(missing) < 5 else 0):
            if (call := await attempt()).answer is not None: return call.answer
            if call.refusal: break
            await asyncio.sleep(1)
        if len(missing) < 5: missing.append((*what, call.refusal))

    def read(op, request): return insist((op, " ".join(str(request).split())), lambda: me.once(node, op, request, patience=5))

    def drain(op, request, done):
        """Reads a stream until `done`, and records its messages as one answer."""
        async def attempt():
            stream, start, messages, answer = getattr(me.stubs[node], op)(request, timeout=5), time.time(), [], None
            try:
                async for message in stream:
                    messages.append(message)
                    if done(message): break
                answer = messages
            except grpc.RpcError:
                pass
            stream.cancel()
            me.history.append(call := Call(me.name, f"whole {op}", node, start, time.time(), request, None, answer, None))
            return call
        return insist((op, " ".join(str(request).split())), attempt)

    async def read_batches(events):
        for event in events:
            name = event.batch.admission.batch
            batch = pb.BatchId(rollup=name.rollup, sequence=name.sequence, epoch=name.epoch)
            if event.change == pb.BATCH_CHANGE_ADMITTED: await read("GetBatch", batch)
            if event.change == pb.BATCH_CHANGE_ADMITTED and trees: await drain("WatchTree", batch, lambda update: not update.more)
            if event.change == pb.BATCH_CHANGE_FINAL: await read("GetFinalProof", batch)

    start = 0
    while (page := await read("GetLedger", pb.LedgerQuery(**{"from": start}))) and page.entries:
        start = page.next
        for entry in page.entries:
            if kind(entry.reason) == "slash": await read("GetSlash", entry.reason.slash)
        if len(page.entries) < 1000 and not trees: break
    for name in ROLLUPS:
        if not (end := getattr(await read("GetRollup", pb.RollupQuery(name=name)), "next_cursor", 0)): continue
        pages = await drain("WatchRollup", pb.WatchQuery(rollup=name), lambda news: news.events and news.events[-1].cursor >= end - 1)
        events = (event for page in pages or [] for event in page.events)
        await asyncio.gather(*(read_batches(events) for _ in range(4)))
    for address in addresses: await read("GetAccount", pb.AccountQuery(address=address))
    await read("GetMembership", pb.MembershipQuery())
    await read("GetRules", Empty())
    await read("GetMarket", Empty())
    me.note("audit", node, dict(missing=missing))
