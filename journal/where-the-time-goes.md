# Where the time goes at full size

**The question.** `half-the-cost.toml` moves over 2 GB a second, and one machine of 32 cores cannot carry that. The simulator models no cores and no disks.
With spans, do 140 cores of coordinators and workers carry the load, also while two of five sites are lost? If not, what gives out first?

**The answer.** Not yet. No promise broke and nothing was refused, but 255 of 4,064 batches were late. The coordinators' four cores give out first, and the largest rollup's uploads second.

## Method

One run of `92a0ad85`, which has spans and the bound on lines. It lacks the later fixes for a tight batch's rows and for its first uploads.
The scenario ran for 9 minutes, and not 40. From 195 s to 436 s two sites had `kill -9`, and 30% of the provers' processes were stopped. The leader survived.
Each site was a coordinator of 4 cores and three workers of 8. Provers and operators had 14 more machines of 8 cores. All sites were 150 ms apart, with `deploy/sysctl/`.
Provers slept. Proofs and witnesses had their full size, and checks burnt their CPU time.

The machines talk through tunnels that use their own cores, and their hosts took 3 to 33% of those. So four cores here are worth about three.
The tables come from `coppice drill check --json` and `testing/timing/tables.py`. Machines were sampled for 40 s, once before the fault and once late in it.

## How long it took, and the limit

A batch's limit is its proving on idle machines, and ten round trips: the floor of today's log. The proving is the slowest leaf, taken as 1.2 times the mean, and one merge for each level.

| | limit | median | 99% | on time |
|---|--:|--:|--:|--:|
| `l1`: 64 leaves, window of 10 s | 3.6 + 1.4 + 1.5 = 6.5 s | 21 s | 37 s | **0%** |
| `large-1`: about 200 leaves | 4.8 + 2.4 + 1.5 = 8.7 s | 30 s | 55 s | 100% |
| `giant`: about 770 leaves, window of 90 s | 4.8 + 3 + 1.5 = 9.3 s, and 3 s to send its witnesses | 147 s | 200 s | **30%** |

| for each leaf | limit | target | measured |
|---|--:|--:|--:|
| Bytes on all links | 4.2 MB: a witness crosses four times, and a proof once for 16 leaves | 5.5 MB | **8.2 MB** |
| CPU of coordinators and workers | 0.011 s: 5.7 ms for each MB, and three checks for 16 leaves | 0.18 s | 0.13 s |
| Proofs stored | 1/16 | 0.31 | 0.71 |

## Phases

Half of all leaves are `giant`'s, so its backlog fills the rows for leaves and merges.

| seconds since the seal | half | 90% | last |
|---|--:|--:|--:|
| Batch accepted | 1.3 | 1.6 | 131 |
| Leaves offered | 100 | 159 | 182 |
| Leaves accepted | 110 | 165 | 193 |
| Batch final | 18 | 33 | 203 |

| one lease, seconds | half | 90% | 99% | last |
|---|--:|--:|--:|--:|
| Claim and inputs | 0.48 | 0.89 | 2.6 | 8.4 |
| Proving | 3.3 | 8.3 | 12.4 | 41.5 |
| Delivery | 1.08 | 1.94 | 4.1 | 8.4 |

| mean critical path, seconds | proving | transfer | checks | consensus | waiting for an offer |
|---|--:|--:|--:|--:|--:|
| `l1-1` | 4.6 | 1.7 | 0.1 | 7.5 | 8.2 |
| `large-1` | 13.4 | 2.1 | 0.1 | 6.8 | 9.1 |
| `giant` | 13.2 | 4.4 | 0.2 | 12.2 | 106.5 |

## What the machines did

| provers' slots, over the whole run | computing | waiting inside a span | fetching | delivering | lost leases | no lease |
|---|--:|--:|--:|--:|--:|--:|
| | 30% | 6% | 3% | 10% | 2% | 50% |

| mean of each machine | cores computing | sending | in disk calls | threads waiting for a core | time with a thread blocked on disk | machine busy, with its tunnels | MB/s out |
|---|--:|--:|--:|--:|--:|--:|--:|
| Coordinator, before the fault | 1.31 | 0.13 | 0.11 | 3.0 | 8% | 68% | 13 |
| In the outage | 1.24 | 0.11 | 0.11 | 2.2 | 8% | 62% | 10 |
| Worker, before the fault | 2.42 | 0.18 | 0.16 | 1.7 | 26% | 64% | 183 |
| In the outage | 1.63 | 0.19 | 0.25 | 1.0 | 32% | 54% | 225 |

A worker's disk held 15 GB at both times. A coordinator's grew from 2.4 to 4.1 GB. Writes paused for 0.8 s at the fault.

| why each batch's last tenth of leaves was last | a fault | more work | a late offer | a slow machine | slow delivery | slow inputs | repeated |
|---|--:|--:|--:|--:|--:|--:|--:|
| | 34% | 30% | 17% | 13% | 3% | 2% | 2% |

## What stands in the way

The provers mostly wait, so coordination must change, and not the fleet.

1. **Coordinators ask for less work with no fault at all.** From the first minute each logged "overloaded", with delays of 0.3 to 1 s, and allowed 120 to 280 offers a second. They used only 1.5 cores, but two or three threads were always waiting for one.
   That is the 8 s in which `l1` waits for offers. A tight batch should pass that queue, and a witness should not cost a signature and a log entry of its own. We took no profile, so the second is a guess.
2. **Spans fell apart:** 44 proofs for a batch of 61 leaves. That feeds the first point, since each proof is three checks and two entries. We did not trace whether late witnesses caused it.
3. **`giant` fell behind in its uploads.** Its machine sent about 260 MB/s before the fault, which is all that it needs, and so has nothing with which to catch up. Some of its batches were accepted two minutes after their seal.

*A wrong guess.* We expected the workers to give out, as in [`gigagas.toml`](gigagas.md). They had a third of their cores to spare, even in the outage.

The simulator has neither cores nor disks. It shows none of this, so its times are far from within 15% of this run's.

## Leaves a second on one machine

`coppice bench --seconds 6` on 32 quiet cores, three times in turn with release 0.3.0, at `b44d59df`. [The benchmarks](../docs/benchmarks.md#leaves-a-second) have the rates.

| ms of CPU for a leaf, medians | 0.3.0: network | its provers and operators | `--slots 8`: network | its provers and operators |
|---|--:|--:|--:|--:|
| Tiny proofs | 5.8 | 1.6 | 0.76 | 0.39 |
| 250 kB | 22.3 | 6.7 | 1.28 | 1.82 |
| 1.3 MB | 83.5 | 23.8 | 4.98 | 8.49 |

With long proofs the provers, which make and check every inner proof, now take more of the machine than the network does. So those rates understate the network.

Three more runs in turn, at `b3144401`, after the scheduler's price for spans had changed:

| leaves a second | release 0.3.0 | `--slots 8` | medians' ratio |
|---|---|---|--:|
| Tiny proofs | 3,194, 3,164, 3,278 | 20,179, 19,861, 21,995 | 6.3 |
| 1.3 MB | 99, 91, 88 | 2,699, 2,712, 2,677 | 30 |

Release 0.3.0 did 138 to 176 at 1.3 MB on the first host, and we did not find out why it was slower on this one. Against those runs the ratio is 17.

The first three runs, at `b44d59df`, gave 15,328 to 21,397 leaves a second with tiny proofs, 7,573 to 9,179 at 250 kB and 1,529 to 1,867 at 1.3 MB. Release 0.3.0 did 2,817 to 3,283, 706 to 754 and 138 to 176 beside them.
At `802b1b2c`, which checks each span's inner jobs, a coordinator's CPU for a leaf with tiny proofs was the same 0.76 ms.
