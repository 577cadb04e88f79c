# The brief, the peer, and three flaky tests

[Benchmarks](../docs/benchmarks.md) has the figures and commands. This is what was decided on the way.

## 600 provers that burn

One run costs some 170 core-hours, so there was one, at `286dc5e`: 60 of 60 batches on time, with a
stretch of 1.29 against 1.22 for provers that wait on one machine. We did not separate the sites' 60 ms
from the burning. A prover's core is a virtual one, and the work was sized on another machine, so we
feared that the fleet would be far slower than declared. It burnt 377 of its 600 cores, and kept up.

## Aztec's broker

Its single driver might have been the limit, which would flatter our ratio, so we also ran four. They
got less, 1,033 to 1,484 jobs a second against about 1,500, with a p99 of 9 s, since each also enqueues
as fast as it can. The broker used under one and a half cores either way. We quote the better figure,
and beside it the 2,300 that another machine gave.

## A shortcut that was taken back

To hasten status reads, a closed batch was answered without asking the leader (`7ca06ac`). The answer
was right, but a node that was cut off gave it too, which [the outside check](outside-check.md) caught.
It could have been listed as an exception. We restored the barrier (`5f2f420`), because our own timing
read a closed batch, and so the shortcut improved the measurement more than it helped anybody waiting.

## Two flaky tests that were real bugs

- *A won lease was reported as gone.* After a failover, the new gateway's welcome could overtake the
  delivery's receipt. The daemon now leaves a lease that it is delivering to the receipt (`400c570`).
- *The conformance kit passed a backend that spins.* It looked for a fifth of a core, and at a load
  of 185 on 32 cores a spinner gets less. It now also looks for a thread that never rests.

Neither test was changed.

## And one that was wrong

`events_resume_on_another_node_with_no_gap_and_no_repeat` once met an event with no cursor, at a load of
200. With 24 copies at once under `taskset -c 30-31`, on a machine already at a load of 450, it failed 24
times of 72, always on the `failure` that says "this coordinator is behind the others".

We suspected a restarted node that calls itself ready too soon, but the test reads from each node before
it kills it. A trace showed starved nodes whose last reading of the clock really was 0.7 to 4.6 s behind
the majority's time. Such a node stays ready and sends only its readers away, [on purpose](breaking-point.md),
and the API says that a reader comes back with its last id. The test assumed that it would never have to.

Its reader now does as a browser does, on the same node, so that each node must still serve its share. A
failure must be a retryable `unavailable` and must end the stream, and the checks for gaps and repeats are
as they were. Run in the same way it passed 48 times of 48, and came back from a failure in 14 of them.
Five of the 52 failures were from a node out of service, which the plain reads beside it assumed away
too. They now ask again after a 503, and after nothing else. The final test then passed 72 times of 72.

**Left alone.** Of 327 spells of straggling, 144 were over within 10 ms: after a stall that all nodes
share, somebody's reading lands last. That can cost a reader one reconnection. A grace period would save
it, but would also hold readers at a real straggler, where the marks of lateness have little slack.

## A scenario that passed by doing nothing

A scenario may have any count of `transactions`, but the default `max_batch_bytes` holds some 435,000.
With 500,000, both `sim` and `drill` had every batch refused, and exited with 0. The lab now raises that
limit, `max_proof_bytes` and `max_backlog_limit` as far as the scenario needs. Raising the defaults would
have loosened every real network's bounds for the sake of a test. It allows 155 bytes a transaction, where
the mean is 154: the worst case, 204, would have cut the largest batch that a drill can play by a quarter.

Five nodes on a busy machine then finished batches of 500,000, 1,000,000 and 1,731,418 transactions, and
proofs of 5, 16 and 32 MB, with no promise broken. The largest proofs, of 128 MiB, failed their drill, and that
was [a fault of ours](long-proofs.md).
