"""sleepy_backend.py SCHEMA [FLAW_FILE [DEVICE_FILE]]: a backend whose costs are waits. A rollup's settings are "proof_bytes,prove_ms,check_ms".

SCHEMA is a folder with backend_pb2.py. While FLAW_FILE says `fails`, checks answer `failed`. A number there multiplies their time.
DEVICE_FILE names a fault in proving:

  broken   every job fails at its end          crowded  a job that finds another at work fails half way
  leaks    so does each after three proofs     lingers  the same, and a cancelled job takes a second to stop
  sticks   each after ten proofs never ends    queued   jobs wait for each other
"""

import hashlib, importlib, os, pathlib, random, sys, threading, time

sys.path.insert(0, sys.argv[1])
pb, lock, cancels = importlib.import_module("backend_pb2"), threading.Lock(), {}
SEAL, at_work, proved = 96, [], []


def digest(*parts):
    return hashlib.sha256(b"".join(parts)).digest()


def costs(profile):
    return list(map(int, (profile.settings or b"96,1,0").split(b",")))


def seal(task):
    return digest(task.SerializeToString(deterministic=True)) + task.transactions + task.after


def describe(batch):
    data, ends, leaves, work = batch.transactions, [0], 2**batch.profile.depth, costs(batch.profile)[1]
    work = 20000 if b"HEAVYHEAVY" in data else work
    while (at := ends[-1]) < len(data):
        ends.append(at + 4 + int.from_bytes(data[at : at + 4], "big"))
    manifest = pb.Manifest(start=batch.start, transaction_count=len(ends) - 1, leaf_work_ms=work, merge_work_ms=max(1, work // 2))
    state, bounds = batch.start, [ends[i * (len(ends) - 1) // leaves] for i in range(leaves + 1)]
    for start, end in zip(bounds, bounds[1:]):
        covered = digest(data[start:end])
        manifest.leaves.add(transactions=covered, after=(state := digest(state, covered)), input_end=end)
    row = [leaf.transactions for leaf in manifest.leaves]
    while len(row) > 1:
        manifest.merges.extend(row := [digest(*pair) for pair in zip(row[::2], row[1::2])])
    return manifest


def check(proof):
    flaw = pathlib.Path(sys.argv[2]).read_text() if sys.argv[2:] else ""
    if flaw == "fails":
        return dict(failed="out of memory")
    time.sleep(costs(proof.task.profile)[2] / 1000 * float(flaw or 1))
    return dict(proof_id=digest(seal(proof.task))) if proof.bytes[:SEAL] == seal(proof.task) else dict(rejected="another seal")


def fault():
    return pathlib.Path(sys.argv[3]).read_text() if sys.argv[3:] else ""


def prove(seconds, cancel):
    """Takes a job's time. Gives its reply, unless that is a proof."""
    if fault() in ("crowded", "lingers") and len(at_work) > 1:
        cancel.wait(seconds / 2)
        return dict(failed="out of memory")
    while fault() == "queued" and at_work[0] is not cancel and not cancel.wait(0.02):
        pass
    if cancel.wait(None if fault() == "sticks" and len(proved) >= 10 else seconds):
        time.sleep(fault() == "lingers")
        return dict(cancelled={})
    if fault() == "broken" or fault() == "leaks" and len(proved) >= 3:
        return dict(failed="out of memory")
    proved.append(seconds)


def handle(kind, call, cancel):
    match kind:
        case "hello":
            return dict(greeting=dict(protocol=1, name="sleepy", version="1", takes_uneven_trees=True, identity=digest(b"sleepy")))
        case "validate" if call.wants_declaration:
            size, _, check_ms = costs(call)
            return dict(declaration=dict(proof_bytes=size, max_proof_bytes=size, check_micros=max(100, check_ms * 1000)))
        case "validate" | "ping":
            return dict(done={})
        case "describe":
            return dict(manifest=describe(call))
        case "prove_leaf" | "merge":
            size, work, _ = costs(call.task.profile)
            work = 20000 if b"HEAVYHEAVY" in call.SerializeToString() else work
            at_work.append(cancel)
            failure = prove(work / (1000 if kind == "prove_leaf" else 2000) * random.uniform(0.85, 1), cancel)
            at_work.remove(cancel)
            return failure or dict(proof=seal(call.task).ljust(size, b"\1"))
        case "check":
            return check(call)
        case "check_final":
            end = describe(call.batch).leaves[-1].after
            return dict(state=end) if call.proof[SEAL - 32 : SEAL] == end else dict(rejected="another end")
    return dict(failed="no such call")


def answer(call, cancel):
    kind = call.WhichOneof("kind")
    try:
        reply = pb.Reply(id=call.id, **handle(kind, getattr(call, kind), cancel)).SerializeToString()
    except Exception as error:
        reply = pb.Reply(id=call.id, failed=repr(error)).SerializeToString()
    del cancels[call.id]
    with lock:
        sys.stdout.buffer.writelines([len(reply).to_bytes(4, "big"), reply])
        sys.stdout.buffer.flush()


while head := sys.stdin.buffer.read(4):
    call = pb.Call.FromString(sys.stdin.buffer.read(int.from_bytes(head, "big")))
    if call.HasField("cancel"):
        cancels.get(call.id, threading.Event()).set()
    else:
        threading.Thread(target=answer, args=[call, cancels.setdefault(call.id, threading.Event())], daemon=True).start()
os._exit(0)
