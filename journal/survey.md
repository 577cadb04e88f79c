# Random scenarios found what the tuned ones hid

[A later survey](feasible-survey.md) replaced this one. The commands and seeds below work at commit 0c25fbc.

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
take a majority. Most of the misses that we traced looked like one of those, but see
[below](#every-miss-diagnosed).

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

## Every miss, diagnosed

Later we traced each scenario of seeds 1001 to 1200 that had a miss within the promised load. By then
there were thirteen. For each we followed the worst batch's critical path, with the fleet's idle slots
and the queue at every offer. Our guess above, that most windows were impossible, **was wrong**: a
bound rules out only two.

| seed | late, before → after | why |
|---|---|---|
| 1002, 1099, 1140 | 3, 5, 1 → 0 | **Ours.** A machine of 32 slots that vanished once took 32 misses, and was never used again. In 1140, 203 jobs waited beside 390 idle slots |
| 1067 | 18 → 4 | Eight slots of 46 idled in the same way. Batches are still late while a machine of eight slots is away |
| 1184 | 5 → 5 | **Impossible** for three. Two faults take the majority from 43 s to 137 s, and their deadlines are at 91, 110 and 130 s. The next two have 12 and 30 s left, behind a backlog |
| 1177 | 18 → 38 | **Impossible** once its visitors leave. At an rtt of 150 ms a job holds its slot some 0.7 s beyond its work, which averages 0.64 s. That needs 140 slots before any stall, and 129 are honest. Other seeds of it give about 15% or about 70% on time, before and after |
| 1023 | 28 → 31 | Two faults stop the cluster for 75 s, where the generator allows 43. That leaves 87 s for a path of 76 s, and one stalled leaf costs 41 s, at 7% stalls. Only doubling every leaf could do it, at a load of 70% |
| 1122, 1134 | 2, 2 → 1, 2 | Jobs of about a second, and a stall keeps its slot for ten. Overdue leases hold a half and a quarter of the fleet. 1122 also loses 51 s of a 68 s window to an outage |
| 1104 | 2 → 2 | An equal share of slot time needs about 69 s of its 70, beside two rollups with loose windows. Only an earlier turn for a short window would leave slack, and [fairness](../docs/economics.md) forbids that |
| 1079 | 1 → 1 | **Ours, and left.** Nine tenths of a new fleet is cut off for 113 s, so first proofs measure a pace of ten, and a 10 s leaf is next due after 136 s |
| 1097, 1197 | 2, 32 → 0, 38 | **Ours, and left.** With a spread of 0.5 and thousands of strangers the budget is always in debt, which stretches due times to five or six times the reference. 1097 passes by luck |

We also wrote fifty variations of `stragglers.toml` by hand, with tight windows. They showed the first
fault at its worst, and another. Three rules came of it.

**An outage is pardoned** (`doubt.rs`). The options, on the seeds with that fault (nine scenarios, two
seeds each), and on eighteen variations in which eight fast farms of 50 slots drag, stall or sandbag:

| on time, worst rollup | big honest machines | hostile farms | their extra work |
|---|---|---|---|
| as it was | 91.0% | 100% | 4.2% |
| give doubted provers leaves while the queue is long | 97.2% | 97.2% | 5.3% |
| cap the doubt from misses that fall together (`7b97251`) | 97.9% | 96.5% | 5.3% |
| the cap, only for leases that had gone silent | 97.1% | 99.3% | 4.3% |
| **count them in full, offer a trial soon, and count them once if it is on time** | 98.9% | 99.3% | 4.6% |

The cap was our first choice, and won on the survey. Only the farms, written to attack it, showed that
it hands a hoarder a second armful. Silence is a poor sign: twelve machines of 64 slots that come and go
were 42% on time as it was, 84% with that, and 100% with the pardon. The price is one variation of the
eighteen, in which farms that sandbag four leases in five make an eighth of a rollup's batches late.
A farm that delivers a few proofs between armfuls can keep being pardoned, for a bond on every lease it drops.

**A proof counts as no slower than twice its prover's pace.** Each sandbagged proof had raised the pace, and
so the next due time and expiry, until it was no miss at all. With 450 fast sandbaggers beside 510 honest
provers, 71% on time at a stretch of 3.05 became 100% at 1.74. An honest prover that slows to a third of
its speed is now doubted for longer.

**A deadline outranks the budget until it has passed.** A batch that looked out of reach used to give up.
Dropping that test is less code, and took the survey's hard cases from 89.6% to 92.2% on time, for under 0.1%
more work.

### On fresh seeds

`cargo run --release -p coppice-lab --example survey -- 5001 5400`, played once before and once after. The
work was done on seeds 1001 to 1400.

| | on time, worst rollup | scenarios with a miss | stretch | extra work |
|---|---|---|---|---|
| 342 with load up to 75% | 98.72% → 99.15% | 11 → 9 | 2.75 → 2.69 | 7.1% → 7.2% |
| 58 beyond | 91.3% → 91.4% | 11 → 10 | 5.41 → 5.28 | 5.2% → 5.4% |

Four scenarios became clean, and two that had been clean now have a miss (5053 and 5381, not traced). On
1001 to 1200 the thirteen became nine, but the mean stayed at 98.0%, because 1177, 1023 and 1197 got worse.
Over four other seeds of those three it was 37% before and 35% after.

Extra work rises because a prover that is back at work can lose races. `stragglers`, `calm`, `sabotage` and `heavy`
are as they were over ten seeds. `storm` went from 3.34 to 3.26, and `bare-majority`'s worst from 1.45 to 1.39.

### What failed this time

The hard cases are 21 scenarios with a miss, on two seeds each. With the cap and a limit on the pace they
were 89.9% on time at 9.5% extra work, and 32 of the variations 98.3% at 5.3%. A point on the hard cases is within the noise.

| also | hard cases | variations | why not |
|---|---|---|---|
| the lowest level first, which finishes one tree soonest (`0edd45e`) | 90.7%, 10.4% | 98.2%, 5.4% | a lone batch on 48 provers gains (2.97 to 2.56), but bursts lose, and waste five points more |
| aiming 30% of a path before the deadline, not 12% | 90.7%, 9.7% | 95.8%, 6.6% | the twins crowd out first copies |
| debt stretching due times a third as much | 91.1%, 10.0% | 97.7%, 5.4% | more work for no clear gain |
| any merge passing up a slow prover | 88.5%, 9.7% | 97.9%, 5.4% | worse |
| expiry at twice due, or 10 s, whenever the queue is long | 91.1%, 9.6% | 98.3%, 5.3% | it spends the slack that saves honest bonds in a jam, which the simulator barely models |

`stragglers` is unchanged, at 1.20. Its worst batches have two or three stalls on one path, and every merge
after them already runs on the fastest provers, doubled. Ten settings of the cushion, the trail and the
third copy, on 12 or 24 seeds from 101, gave means from 1.198 to 1.211, against 1.201.

## Left open

- Each rollup learns its margins and its budget alone, and only from leases that have ended. With a
  spread of 0.5, or slow strangers beside fast provers, its first batches can waste as much as they
  need. Short runs of many rollups reached 37% extra work.
- Long leaves of two different lengths can still fill the fleet between them.
- A first proof that an outage delayed is taken at its word, and debt can stretch due times without ever
  being paid off (1079 and 1197 above).
