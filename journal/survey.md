# Random scenarios found what the tuned ones hid

**The problem.** The race policy was tuned on even loads and fleets of like speeds. Users will write
uneven ones. `crates/lab/examples/survey` draws scenarios that mix nearly every key, with windows
from 1.3 to 15 times a rough estimate of the need. Some 600 of them broke no promise, and none
panicked or hung. Tracing the critical path of their worst batches showed four faults of policy.

All figures are from the simulator. Each fault has a test in `crates/lab/src/sim/tests/uneven.rs`, and the
table is those scenarios, or the same with half the stalls silent, on two seeds.

| fault | before | after |
|---|---|---|
| In a full fleet the only idle prover is the one that has just finished. A slow one got the merge above its leaf, and the next, up to the root. An urgent job now **passes**, at most eight times | median batch 89 to 96 s | 56 to 58 s |
| A long queue switched racing off for everybody, so one rollup's flood left the others' leaves with the slowest provers. Only a rollup with a queue of its own now stops | longest 182 to 188 s | 60 to 62 s (103 to 112 s with the other three fixes alone) |
| Turns are fair over time, but a burst of long leaves held every slot for longer than a light rollup's window. They now leave **room** | 83% on time | 100% |
| A new fleet at half the reference speed was all overdue at once, was taken for throwaway identities, and was raced against itself. **Strangers** now get the benefit of the doubt | 59 to 64% extra work on the first batches | 13 to 18% |

## On seeds that were held out

`cargo run --release -p coppice-lab --example survey -- 1001 1200`, at a5bf7e5 and before it. The
work was done on seeds 1 to 300. Stretch is the geometric mean of each scenario's p99.

| | on time, worst rollup | scenarios with a miss | stretch | extra work |
|---|---|---|---|---|
| 168 with load up to 75% | 97.9% → 98.2% | 10 → **12** | 2.87 → 2.81 | 7.5% → 7.5% |
| 32 beyond | 91.2% → 93.0% | 4 → 3 | 5.25 → 5.07 | 5.1% → 5.3% |

So the gain is large where a fault bites, and small on average. Three scenarios that had been clean
now have two or three late batches, and one that had some is clean. Where half of a new fleet drags from the first moment, extra work rose from
4.9% to 5.5%. Beside a flood it rose from 1.4% to 2.5%, which is the racing that was missing.

The generator's windows are not all feasible. It does not count the round trips and the ten-second
leases of jobs under a second, a few big machines being away at once, or two faults that together
take a majority. Most of the misses that we traced look like one of those.

## What failed

Eighteen variations of `stragglers.toml`, two or three seeds each, were the quick check for these.

- **Room for every kind of leaf, an eighth of the slots.** It was too little for the light rollups
  (stretch 3.06 from 3.57, where a quarter gave 2.30), and was also kept when nobody needed it.
- **One rescuer at most for an overdue stranger.** It saved no work, and let the first batch of
  `stragglers` reach a stretch of 1.33.
- **A stranger's due time from the slowest fifth of first proofs.** 1.995 over the eighteen, against
  1.957 without.
- **Racing harder for a deadline**, by pulling the target up to half a leaf forward, or by doubling
  any lease that is due too late. Neither put more batches on time.
- **Merges not mending a record that leaves had spoilt.** No better even against provers that drag
  only leaves (1.41 against 1.34).
- **Strangers as third copies.** They had always been allowed. Three absconders of a hundred had
  their one lease cancelled that way before they could be caught forging, and an economics test
  failed. A race now takes a measured prover if a good one is idle.
- **Passing while no other prover's slot was about to come free.** The first version did, so a lone prover with a bad
  record sat idle beside a waiting job for up to eight ticks. The market's fuzzer caught it. The
  figures here are from before that fix.

## `stragglers` under 1.2 on every seed: not reached

One seed's p99 is its second-worst batch of 180, and varies by about 0.01. About thirty settings were
tried on seeds 101 to 124. The best (a first margin of 1.14, a smaller reserve, and the third copy
to the best prover and not by lot) moved the mean from 1.199 to 1.194 at 5.0%, and still left six
seeds at 1.2 or more. It cost thirty quiet rollups 0.6% more work, and would let one owner hold three
copies, so it was left out. On seeds 1 to 10 the mean is as it was, and the worst is 1.23, from 1.21.

## The simulator's speed

We expected the market's indexes to be why `scale.toml` had come to take a minute. Listing a prover
less often, drawing lots with one search and a smaller heap of events together saved about a tenth.
The profile is flat because the time goes on misses of the cache and the page tables: the allocator
had been told to shun huge pages, for the daemons' sake. `coppice sim` now turns them back on.
Side by side on a busy machine, `coppice sim scenarios/scale.toml` took 74.6 s of CPU time before all
this and 50.5 s after.

## Left open

- Each rollup learns its margins and its budget alone, and only from leases that have ended. With a
  spread of 0.5, or slow strangers beside fast provers, its first batches can waste as much as they
  need. Short runs of many rollups reached 37% extra work.
- Long leaves of two different lengths can still fill the fleet between them.
