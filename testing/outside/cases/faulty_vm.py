"""faulty_vm.py SCHEMA NAME COMMAND...: the stock mock zkVM (COMMAND), with real proving times, salted proofs, and faults.

A leaf takes its declared work, a merge 0.2 s, and an execution 0.2 s at most. The file NAME.fault is read at each call:

  fails-KIND, crashes-KIND   KIND is execute_leaf, prove_leaf, merge, check, check_final, or jobs (the first three)
  sticks-KIND                a process that once meets this never ends such a call, until it is cancelled. A new process is sound
  slow=F  jitter=F           jobs take F times as long, or one in four does
  deaf                       cancels are not heeded      garbles   proofs are bad      start=S   the greeting takes S seconds
  ROLLUP=S                   that rollup's program takes S seconds to load, once. A cancel loses that, as it kills a zkVM's runner
  hold                       a leaf's proof begins only once the file says something else

Each start and each job is a line in NAME.calls.
"""

import importlib, os, pathlib, random, subprocess, sys, threading, time

sys.path.insert(0, sys.argv[1])
pb, NAME, JOBS = importlib.import_module("backend_pb2"), sys.argv[2], ("execute_leaf", "prove_leaf", "merge")
inner, lock, inner_lock = subprocess.Popen(sys.argv[3:], stdin=subprocess.PIPE, stdout=subprocess.PIPE), threading.Lock(), threading.Lock()
cancels, waits, stuck, loaded, SALT = {}, {}, set(), set(), 8


def note(*words):
    with open(f"{NAME}.calls", "a") as file:
        file.write(" ".join(map(str, [f"{time.time():.2f}", os.getpid(), *words])) + "\n")


def frames(pipe):
    while head := pipe.read(4):
        yield pipe.read(int.from_bytes(head, "big"))


def send(pipe, guard, message):
    data = message.SerializeToString()
    with guard:
        pipe.write(len(data).to_bytes(4, "big") + data)
        pipe.flush()


def ask(call):
    waits[call.id] = box = [threading.Event()]
    send(inner.stdin, inner_lock, call)
    box[0].wait()
    return box[1]


def listen():
    for frame in frames(inner.stdout):
        box = waits.pop((reply := pb.Reply.FromString(frame)).id)
        box.append(reply), box[0].set()
    os._exit(1)


def handle(call, cancel):
    kind, path = call.WhichOneof("kind"), pathlib.Path(f"{NAME}.fault")
    body, faults = getattr(call, kind), dict((word.split("=") + [1])[:2] for word in (path.read_text() if path.exists() else "").split())
    has = lambda fault: f"{fault}-{kind}" in faults or kind in JOBS and f"{fault}-jobs" in faults
    if kind == "hello":
        note("start"), time.sleep(float(faults.get("start", 0)))
    if kind == "prove_leaf" and "hold" in faults:
        time.sleep(0.05)
        return handle(call, cancel)
    if has("crashes"):
        note("crash", kind), os._exit(9)
    if has("fails"):
        return pb.Reply(failed="the device has fallen off the bus")
    if has("sticks"):
        stuck.add(kind)
    if kind in stuck:
        cancel.wait()
        return pb.Reply(cancelled={})
    if kind == "execute_leaf" and body.task.rollup not in loaded and body.task.rollup in faults:
        if cancel.wait(float(faults[body.task.rollup])):
            return pb.Reply(cancelled={})
        loaded.add(body.task.rollup)
    for proof in [body] if kind == "check" else [body.left, body.right] if kind == "merge" else []:
        proof.bytes = proof.bytes[:-SALT]
    if kind == "check_final":
        body.proof = body.proof[:-SALT]
    reply = ask(call)
    if kind in JOBS and not reply.HasField("needs_program"):
        seconds = 0.2 if kind == "merge" else (0.2 + body.budget / 1e6) if kind == "prove_leaf" else min(0.2, body.budget / 5e7)
        seconds *= float(faults.get("slow", 1)) * (float(faults.get("jitter", 1)) if random.random() < 0.25 else 1)
        if (threading.Event() if "deaf" in faults else cancel).wait(seconds):
            return pb.Reply(cancelled={})
    if reply.HasField("proof"):
        reply.proof = (reply.proof[::-1] if "garbles" in faults else reply.proof) + os.urandom(SALT)
    return reply


def answer(call, cancel):
    kind, began = call.WhichOneof("kind"), time.time()
    (reply := handle(call, cancel)).id = call.id
    if kind in JOBS:
        task = getattr(call, kind).task
        note(kind, f"{task.rollup}/{task.sequence}/{task.level}.{task.index}", reply.WhichOneof("kind"), f"{time.time() - began:.1f}s")
    del cancels[call.id]
    send(sys.stdout.buffer, lock, reply)


threading.Thread(target=listen, daemon=True).start()
for frame in frames(sys.stdin.buffer):
    if (call := pb.Call.FromString(frame)).HasField("cancel"):
        cancels.get(call.id, threading.Event()).set()
    else:
        threading.Thread(target=answer, args=[call, cancels.setdefault(call.id, threading.Event())], daemon=True).start()
os._exit(0)
