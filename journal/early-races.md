# Racing a first batch, and an offer that has no answer

All numbers are from `coppice sim`. The cost of a stall is the seal-to-final time with the staller, less that with an honest prover in its place.

## A network's first batch

**The problem.** An earlier run with real proofs spent over a third of its first batch waiting for one stalled leaf, and blamed the lack of
measurements. The aim was a cost of at most 1.5 job times.

**A wrong guess.** One staller among honest provers was not the trouble. It cost 1.25 to 1.3 job times from 2 to 64 leaves, also when the
work was declared five times too high, since the others' first proofs set the due time. That run's wait was not reproduced.

The long waits came when no proof arrived at all. The time to due was then multiplied by 1 + log2 of the leaves that were out, on the
ground that many late leaves mean a slow fleet. But one prover's leases stall together. Now a job's first lease gets no such factor while at most three
provers hold the batch. Its later leases keep the factor, so a slow fleet gets one early copy of each leaf at most.

| the stallers hold every leaf | before | after | after, the worst of 10 seeds with a spread of 0.15 |
|---|--:|--:|--:|
| 2 leaves, one machine | 2.37 | 1.23 | 1.41 |
| 4 leaves, two provers | 3.72 | 1.24 | 1.44 |
| 8 leaves, one machine | 3.50 | 1.23 | 1.56 |
| 8 leaves, a farm of eight | 3.50 | 1.24 | 1.44 |
| 64 leaves, one machine | 5.10 | 1.23 | 1.54 |

**What it costs.** If one honest prover holds all eight leaves, and the fleet is 3.3 times slower than declared, the first batch's extra work
rises from 0.21 to 0.56.

**What remains.** With no proof at all, a job's time can only be its declared work. Four or more provers that hold every leaf, and all stall, get
the old factor. With a spread in proving times, single seeds reached 1.8 job times, before and after.

**Measured again** at `72f8babc`, with `coppice sim` on the scenarios of `crates/lab/src/sim/tests/first_batch.rs`, one seed each. Two stallers among eight honest provers cost 1.26 job times.
One or two provers that hold all of 2, 4, 8 or 64 leaves cost 1.24. Eight provers that each stall one of eight leaves cost 3.50, which misses the aim.

## Short jobs, and machines that have vanished

A stalled job of 200 ms was already raced when it fell due. That costs about 0.45 s at round trips of 30 ms, 0.6 s at 60 ms, and 1.0 to 1.3 s at
150 ms. There honest jobs are already raced for 5% of extra work, so the due time was left alone. It follows the measured delays, and falls when a job takes fewer round trips.

An offer to a machine that had vanished holds a longer job until the offer lapses, after 2 s. In `052af031`, which was not kept, an offer counts as silent once it has had no claim or
renewal for 0.9 s, or for longer where claims are slow. If its machine delivers after all, that is a false alarm, and its silence is ignored for 32 proofs.

| means | seeds | p50, s | p99, s | extra work |
|---|--:|--:|--:|--:|
| `stragglers.toml` | 3 | 48.88, unchanged | 51.26, unchanged | 0.0505, unchanged |
| `storm.toml` | 2 | 52.45 → 51.63 | 101.07 → 101.13 | 0.0497 → 0.0485 |
| 8 leaves of 2 s, on machines that vanish every 2 minutes | 12 | 3.94 → 3.94 | 6.20 → 6.17 | 0.056 → 0.051 |
| 1 leaf of 5 s, on machines that vanish every 30 s | 12 | 5.71 → 5.72 | 14.28 → 14.29 | 0.328 → 0.339 |

So it bounds one wait, and hardly moves a whole run. It was set aside, since the test that compares false reports near the root with declining failed with it.

**The first version** used the job's own alarm, which stays set after the claim. So every job was reviewed once more, and every run changed.
The test that declining short leaves does not pay, whose margin is under 1%, then failed. The second version gave unanswered offers a list of their own.

**A false alarm.** With that first version, on four seeds, a scenario with windows of 10 s and a dead leader fell from 99.3% on time to 97.2%. On 80 seeds the median was 3 late batches before and 4 after, and the worst 20 in both.
