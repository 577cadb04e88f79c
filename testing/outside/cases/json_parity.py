"""Every read is asked over gRPC and as JSON, with sound values and with extreme ones. Then the port gets malformed HTTP.

Must hold (docs/api/http.md): both give the same answer or the same error, with the documented status; a stream resumes from
any id; a value that does not fit its field is `malformed`; nothing is written over plain HTTP; no node stops.
"""

import random, socket, urllib.parse
from lab import *
from google.protobuf.message_factory import GetMessageClass

L, RNG = Lab("json", 19900), random.Random(1)
PATHS = dict(
    GetNetwork="network", GetMembership="membership", GetAccount="accounts/{address}", ListProvers="provers", GetProver="provers/{address}",
    GetMachine="provers/{address}/machines/{machine}", GetProverReport="provers/{address}/report", GetLedger="ledger",
    GetMachineReport="provers/{address}/machines/{machine}/report", ListEntries="ledger/recent", ListRollups="rollups",
    GetRollup="rollups/{name}", GetQuote="rollups/{rollup}/quote", ListBatchesAtRisk="at-risk", ListBatches="batches/{rollup}",
    GetBatch="batches/{rollup}/{sequence}", GetFinalProof="batches/{rollup}/{sequence}/proof", ListSlashes="slashes",
    ListAttempts="jobs/{rollup}/{sequence}/{level}/{index}", GetInputs="jobs/{rollup}/{sequence}/{level}/{index}/inputs",
    GetSlash="slashes/{rollup}/{sequence}/{level}/{index}/{attempt}",
)
STATUSES = dict(malformed=400, not_found=404, unknown_rollup=404, not_final=409, pruned=410, abandoned=410, busy=429, unavailable=503)
MOVING = {"now", "time", "lease_time", "estimate", "deadline", "elapsed"}  # These differ from one moment to the next.
NUMBERS = {Field.TYPE_UINT32: [0, 0, 0, 1, 1, 2, 3, 8, 9, 31, 32, 64, 255, 256, 257, 2**16, 2**31, 2**32 - 1]}
NUMBERS[Field.TYPE_UINT64] = [0, 0, 1, 1, 2, 3, 5, 999, 2**32, 2**53 + 1, 2**63 - 1, 2**63, 2**64 - 2, 2**64 - 1]
STATES = [bytes(32)] * 4 + [b"\xff" * 32, b"short", bytes(20), bytes(33)]
NAMES = ["tern", "wren"] * 8 + ["nobody", "TERN", "a/b", "a b", "a+b", "%", "%2F", "\0", "é", "a?b#c&d=e", '"\\', "x" * 300, "wren@1"]


def spelt(message):
    """A message as docs/api/http.md says that it is written."""

    def one(field, value):
        if field.type == Field.TYPE_MESSAGE:
            return spelt(value)
        if field.type == Field.TYPE_ENUM:
            return field.enum_type.values_by_number[value].name
        return "0x" + value.hex() if field.type == Field.TYPE_BYTES else str(value) if field.type in (Field.TYPE_UINT64, Field.TYPE_INT64) else value

    found = {}
    for field in message.DESCRIPTOR.fields:
        value = getattr(message, field.name)
        if field.has_presence and not message.HasField(field.name):
            if not field.containing_oneof or field.containing_oneof.name.startswith("_"):
                found[field.name] = None
        else:
            found[field.name] = [one(field, item) for item in value] if hasattr(value, "extend") else one(field, value)
    return found


def difference(a, b, place=""):
    if isinstance(a, dict) and isinstance(b, dict) and a.keys() == b.keys():
        return next(filter(None, (difference(a[key], b[key], f"{place}.{key}") for key in a if key not in MOVING)), None)
    if isinstance(a, list) and isinstance(b, list) and len(a) == len(b):
        return next(filter(None, (difference(x, y, place) for x, y in zip(a, b))), None)
    return a != b and f"{place}: {str(a)[:100]} against {str(b)[:100]}"


def fill(message, needed, addresses):
    """Sets fields at random, and gives each as it is written in a URL."""
    words = {}
    for field in message.DESCRIPTOR.fields:
        if field.name in ("draft", "leaves"):
            continue
        if field.type == Field.TYPE_MESSAGE:
            if field.name != "rewind":  # It is optional, and a URL has one only if it has one of its fields.
                getattr(message, field.name).SetInParent()
            words |= fill(getattr(message, field.name), needed, addresses)
        elif f"{{{field.name}}}" in needed or field.name == "data_bytes" or RNG.random() < 0.5:
            kinds = {**NUMBERS, Field.TYPE_BOOL: [False, True], Field.TYPE_STRING: NAMES, Field.TYPE_BYTES: STATES if field.name in ("start", "state") else addresses}
            setattr(message, field.name, value := RNG.choice(kinds[field.type][: RNG.choice([5, None])]))
            words[field.name] = urllib.parse.quote("0x" + value.hex() if isinstance(value, bytes) else json.dumps(value) if isinstance(value, int) else value, "")
    return words


def get(node, path, headers={}, events=0):
    """The status and the body, or so many events of it."""
    try:
        with actors.fetch(L.ports[node], path, headers) as reply:
            lines = itertools.takewhile(lambda line: line != b":\n", reply)
            return reply.status, list(itertools.islice((json.loads(line[5:]) for line in lines if line.startswith(b"data:")), events)) if events else reply.read()
    except urllib.error.HTTPError as error:
        return error.code, error.read()
    except (OSError, http.client.HTTPException) as error:
        return None, repr(error).encode()


def raw(request):
    with socket.create_connection(("127.0.0.1", L.ports[0]), 1) as line:
        try:
            line.sendall(request)
            return line.recv(100)
        except OSError:
            return b""


async def main():
    operator, wren, hot, impostor, honest, forger = map(L.client, ["tern", "wren", "wren's key", "impostor", "honest/0", "forger/0"])
    assert await L.up() is not None
    L.prover(honest, 8), L.prover(forger, 4)
    await asyncio.gather(actors.operator(operator, impostor, time.time() + 12), actors.reorganiser(wren, hot, impostor, time.time() + 12))
    await asyncio.sleep(8)
    for task in L.tasks:
        task.cancel()
    await asyncio.sleep(25)  # Leases in hand expire, and the market comes to rest.
    broken, seen = {}, collections.Counter()
    addresses = [honest.address, forger.address, operator.address, wren.address, bytes(20), b"\xff" * 20, b"short", bytes(21)]
    for method in pb.DESCRIPTOR.pool.FindServiceByName("coppice.v1.Coordinator").methods:
        for _ in range(150 if method.name in PATHS else 0):
            request, template = GetMessageClass(method.input_type)(), PATHS[method.name]
            words = fill(request, template, addresses)
            path = template.format(**words) + "?" + "&".join(f"{name}={word}" for name, word in words.items() if f"{{{name}}}" not in template)
            call = await impostor.once(RNG.randrange(5), method.name, request, patience=5)
            status, body = await asyncio.to_thread(get, RNG.randrange(5), path)
            seen[call.refusal or "answer"] += 1
            if call.answer is not None and status == 200:
                wrong = body != call.answer.bytes if method.name == "GetFinalProof" else difference(spelt(call.answer), json.loads(body))
            else:
                code = json.loads(body)["error"]["code"] if body.startswith(b'{"error"') else body[:60]
                wrong = (code != call.refusal or status != STATUSES.get(code, 400)) and f"{call.refusal} against {status} {code}"
            if wrong:
                broken.setdefault((method.name, str(wrong)[:20]), f"{path[:200]}: {wrong}")
    say(dict(seen))
    assert seen["answer"] > 500 and seen["not_found"], "too few reads were answered"

    entries = [spelt(entry) for entry in (await impostor.call("GetLedger", pb.LedgerQuery())).answer.entries]
    for last in RNG.sample(range(len(entries) - 5), 20):
        if get(RNG.randrange(5), "ledger/events?from=3", {"Last-Event-ID": str(last)}, 5) != (200, entries[last + 1 : last + 6]):
            broken["resume"] = f"the ledger's stream does not go on after {last}"
    for path in "ledger/events", "rollups/wren/events":
        for last in 2**63, 2**64 - 2:
            if (found := get(0, path, {"Last-Event-ID": str(last)}, 1))[0] == 200 and found[1] and "error" not in found[1][0]:
                broken["far"] = f"{path} gives an event after {last}"
    for word in "-1", "1.5", "1e3", "0x10", "%20", "%ff", "%", "NaN", str(2**64), "%00", "1,2", "%D9%A1":
        for path in f"ledger?from={word}", f"batches/tern/{word}", f"batches/tern/0?epoch={word}", f"accounts/{word}", f"ledger/events?from={word}":
            if (status := get(0, path, events=1)[0]) != 400:
                broken[path] = f"{path} has status {status}"
    for verb in b"POST", b"PUT", b"DELETE", b"PATCH":
        if b" 200" in raw(verb + b" /v1/market HTTP/1.1\r\nHost: x\r\nContent-Length: 0\r\n\r\n"):
            broken[verb] = f"{verb} is taken"
    for _ in range(1500):
        path = RNG.choice([*PATHS.values(), "ledger/events", "../", "../metrics"]).format_map(collections.defaultdict(lambda: RNG.choice(["0", "tern"])))
        request = bytearray(f"GET /v1/{path}?limit=1 HTTP/1.1\r\nHost: x\r\nLast-Event-ID: 1\r\nAccept: text/event-stream\r\n\r\n\r\n".encode())
        for _ in range(RNG.randint(1, 3)):
            at = RNG.randrange(len(request) - 6)
            request[at : at + RNG.randrange(3)] = RNG.choice([RNG.randbytes(1), b"%", b"/", b"&", b"..", b"=", b"9" * 30, b"\xc3\xa9", b"%c3", b"x" * 40_000])
        if b" 500" in raw(request):
            broken["500"] = f"status 500 for {bytes(request[:200])}"
    panics = [f"n{n} panicked" for n in NODES if "panicked" in (L.folder / f"n{n}.log").read_text()]
    for line in broken.values():
        say(line)
    return [*broken.values(), *panics, *(f"{name} exited" for name in L.dead())]


L.run(main)
