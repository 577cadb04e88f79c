# A backend is a program on a pipe

A real prover pins its own compiler flags and crate versions, may not be in Rust, and will crash. So
it is a process, and the question was what to say to it.

## The transport

| option | for | against |
|---|---|---|
| gRPC on a socket | generated stubs, cancel and deadlines for free | a port to choose and guard, an async runtime in every backend, and nothing ends it when its host dies |
| JSON lines | no schema compiler | proofs of 100 KB and batches of megabytes would go as text |
| **protobuf after a length, on standard input and output** | a dozen lines in any language, and the end of input is the host's death | a stray `print` breaks it |

These were weighed, not measured. A stray line reads as a huge length, so the error asks whether the
program prints on standard output.

## Final proofs need no backend

The trait had `parts` and `assemble`. As calls, they would have let a backend that is down hold up
a batch that was already proved, and keep its proofs on disk meanwhile. Both systems turned out to
need one number instead: `seal_bytes`, which is zero if the root's proof is the final one. The genesis
file pins it, so even a coordinator with no program at all assembles and serves final proofs. The
cost is that a coordinator no longer checks a backend's final proof before serving it. A majority
has checked each of its parts, and its reader checks the whole.

## A cancel that is ignored

Killing is the only sure way to stop a job, and it throws the circuits away. So a cancelled job gets
5 s, or as long as the program took to start if that is more: past that, a restart is the cheaper
of the two. The kill is of the process group, because a backend is often behind a script. It fails
the other slots' jobs too, which start again. A process for each slot would spare them, but one
Plonky2 prover holds hundreds of megabytes, and a GPU prover wants to be alone.

## Greeting is not enough

A program can start, greet, and crash on every job. Its prover would lose a bond with every restart.
So a process is fit only once it has done a job again, and checked the result: the last leaf and
merge that succeeded, or at first a made-up leaf. Repeating the job that *failed* was the first
idea, and would have let one rollup with a poisonous batch bench every prover for good. It is used
only when there is no other. A checker rehearses the last proof that passed.

## The kit

The lab forged only the stand-in's proofs, by solving a puzzle for a false task. A real backend
refuses to prove a false task, so that alone would have passed anything. Each forgery is therefore
tried from both sides: the lie's proof against the true task if the backend obliges, and the true
proof against the lie. The list and the lies are the lab's own.

`coppice backend test` passes Plonky2 on all 30 tests in 14 s (`--threads 4`, on a busy machine).
`each_flaw_is_found_by_the_test_that_is_there_for_it` fails twelve flawed backends, each for its own reason.

A bug, found by the first drill with the example backend: it inherited the variable by which the
lab's children watch their parent, saw another parent, and exited.
`the_example_also_serves_a_coordinator_that_the_lab_has_started` guards it.

## A backend's loop, in Python

```python
def answer(call):
    try:
        reply = handlers[call.WhichOneof("kind")](../docs/call)
    except BadInput as error:
        reply = Reply(rejected=str(error))
    except Exception as error:
        reply = Reply(failed=str(error))
    reply.id = call.id
    with lock:
        sys.stdout.buffer.write(reply.ByteSize().to_bytes(4, "big") + reply.SerializeToString())
        sys.stdout.buffer.flush()

while prefix := sys.stdin.buffer.read(4):
    call = Call.FromString(sys.stdin.buffer.read(int.from_bytes(prefix, "big")))
    if call.HasField("cancel"):
        stop(call.id)
    else:
        threading.Thread(target=answer, args=[call], daemon=True).start()
```

`coppice backend test PROGRAM [ARGUMENTS]` proves a batch of four leaves with one process, and checks
it with another. Then it tries each of the lab's [14 forgeries](../crates/lab/src/adversary/forge.rs),
damaged proofs, malformed calls, wrong inputs, repeated and overlapping calls, and a cancel. Give it
`--transactions`, `--start` and `--settings` if lines of text from a zero state will not do. A backend with a `sample` is tested with that, and with false plans.
A system whose final proof is its root's proof is given spans. So its merge must also fail under other children's ids, and must not come out valid from a bad child.
`--only TEXT` runs the tests whose names contain that text.
