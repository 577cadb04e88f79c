# The target on separate machines

**The question.** [The first run](where-the-time-goes.md) missed: coordinators throttled offers, spans fell apart, and no block was on time. Witnesses, the scheduler and the governor have changed since.
One machine cannot move the 2 GB a second of `half-the-cost.toml`, and the simulator has no cores or disks. Do 140 cores now carry the whole load through an outage of ten minutes, and is a node with an empty disk whole in five minutes afterwards?

**The answer,** after [four runs](#the-fourth-run): they carry the load, but half of the 10 s blocks are late. The first run has its own entry, and this one begins with the second.

**The second run.** No promise broke and nothing was refused, but 529 of 7,783 batches were late. Cores are no longer what gives out: the workers used 3 of their 8. The slowest worker sets the pace of all.

## Method

One run of `79e80709`, set up as [the first](where-the-time-goes.md#method). The scenario ran for 17 minutes. From 180 s to 780 s two sites had `kill -9`, and 30% of the provers' processes were stopped.
One of the two sites came back with empty disks. The hosts took a mean of 0.2 to 4.3 of a worker's 8 cores, and up to 4 of those of `giant`'s operator. Its connections sent up to 15% of their bytes twice.
So the machines were uneven, and worse than the target assumes. A network should bear that, though.

| | the first run | this run | target |
|---|--:|--:|--:|
| All batches on time | 94% | 93% | 99.9% |
| Blocks with a window of 10 s: on time; median | 0%; 21 s | 11 to 13%; 16 to 18 s | 99% |
| `giant`: on time; median | 30%; 147 s | 17%; 585 s | 99% |
| Extra work | | 2.3% | 6% |
| Bytes for a leaf | 8.2 MB | 8.2 MB | 5.5 MB |
| CPU of the network for a leaf | 0.13 s | 0.16 s | 0.18 s |
| The longest pause of writes | 0.8 s | 1.4 s | |
| The node with empty disks was whole after | | 3 min 34 s | 5 min |

The outage was 10 minutes, against 4, so the two runs' shares do not compare directly. The report does not split them into calm and outage.

## Where the time goes

| seconds since the seal | half | 90% | last |
|---|--:|--:|--:|
| Batch accepted | 1.3 | 3.2 | 561 |
| Leaves offered, half of which are `giant`'s | 550 | 582 | 607 |
| Batch final | 20 | 46 | 635 |

| one lease, seconds | half | 90% | 99% | last |
|---|--:|--:|--:|--:|
| Claim and inputs | 0.53 | 0.85 | 1.8 | 7.1 |
| Proving | 3.0 | 5.2 | 11.2 | 40.3 |
| Delivery | 1.10 | 1.81 | 3.5 | 8.7 |

| provers' slots, over the whole run | computing | waiting inside a span | fetching | delivering | lost leases | no lease |
|---|--:|--:|--:|--:|--:|--:|
| | 25% | 5% | 3% | 10% | 3% | 55% |

| a surviving machine | cores busy, with its tunnels | MB/s out | disk, GB | memory, MB |
|---|--:|--:|--:|--:|
| Coordinator, before the fault | 1.9 to 2.4 | 9 to 21 | 2.2 | 680 to 730 |
| Late in the outage | 1.6 to 1.9 | 7 to 9 | 6.0 | 770 to 860 |
| Worker, before the fault | 2.0 to 3.6 | 72 to 231 | 10 to 12 | 400 to 610 |
| Late in the outage | 2.6 to 3.3 | 121 to 153 | 16 to 21 | 500 to 640 |
| `giant`'s operator, before the fault; in the outage | 2.5; 1.2 | 317; **71** | | |

A worker's disk and all memory were flat. A coordinator's disk grew by 6 MB a second, which is about what the final proofs take.

## What stands in the way

1. **`giant` sent 71 MB/s in the outage, where it needs 256,** though neither its machine nor any worker was full. Afterwards it sent about 280, so it never caught up.
2. **Work goes to workers in turn, whatever their pace.** That holds for an operator's uploads (`client/transport/upload_roads.rs`) and for pushes between sites (`Directory::next`). A worker with half its cores taken received as many bytes as its siblings.
   At one look, 50 MB waited on the four connections to one worker, and under 7 MB on those to any other. With two sites lost every group needs all three others, and a group of 16 witnesses touches all their workers.
3. **The client's window follows the time that an upload takes,** and shrinks once that is over 3 s. The links' delay reached 2 to 4.5 s. We infer that this caused the first point, and did not log the window.
4. **The governor answers that delay by cutting offers,** to as few as 3 a second. The surviving coordinators warned 178 times, and 165 of those named the queue `links`. But proofs are a small part of the bytes, so fewer offers do not shorten that queue. Blocks get a quarter of the rate, and wait.
5. **Spans still fall apart:** 57 proofs for a batch. After the sites' return, the jobs won in a minute rose about fivefold. We did not trace that.

**To try next,** in this order: give each upload and push to the worker with the fewest bytes outstanding; keep a group on one worker of each site; keep the window from shrinking for a wait that is not on the client's line;
and let a delay on the links slow the uploads of loose batches before any offer. One machine should show all this if one worker of three is stopped for half of each second.

*A wrong guess.* We took the coordinators' four cores for the limit. Their CPU fell by only a tenth, and yet their threads' queue was named in only 13 warnings, all on a node whose host took 1.7 cores.

## A quarter of it on one machine

A [later run](#the-quarter-whole) went to its end.

`drills/quarter-target.toml --seed 2`, at the same commit, on 20 cores beside builds that kept the load between 90 and 230. The file's own seed [loses 45% of the slots](whole-servers.md), and is late in the simulator too.
**We stopped it after 18 of its 40 minutes, with no report,** since the disk was nearly full. So nothing says how many batches were on time, and its promises were not checked.

| minutes | open batches | refused | disk of all nodes, GB | memory of coordinators; of workers, GB |
|---|--:|--:|--:|--:|
| 1 to 5, calm | 21 to 29 | 0 | 11 to 18 | 1.9; 2.3 |
| 6 to 15, in the outage | 30 to 45 | 0 | 30 to 36 | 1.4; 1.4 |
| 16 to 18, as a large build began | 41 to 59 | 0 | 46 to 50 | 1.5; 1.9 |

No coordinator warned of an overload. A run of 75 s with no outage had 141 of 141 batches on time, at 5.25 MB and 0.068 s of CPU for a leaf. The whole run needs an idle machine, and 50 GB of disk.

## The third run

**The question.** Workers now get bytes [by their pace](../crates/protocol/src/balance.rs), and [slow witnesses](slow-witnesses.md) no longer throttle offers or break spans up. Both were measured at an eighth of the load.
Do 140 cores now carry all of it through the outage? One machine still cannot move those bytes, so the cluster is as before.

**The answer.** No. `75777596` was calm for three minutes, and collapsed in the outage. We stopped it after six minutes, so it has no report.

| seconds | offers a second | MB/s into a worker | a delivery, median s | jobs waiting | late batches so far |
|---|--:|--:|--:|--:|--:|
| 80 to 180, calm | 50 to 70 | 80 to 160 | 0.8 | 0 | 4, of which 3 in the first 40 s |
| 220, in the outage | 225 | 130 to 290 | 1.4 | 2,400 | 13 |
| 280 | 230 | 120 to 220 | 5.5 | 8,400 | 33 |
| 360 | 190 | 110 to 160 | 1.9 | 18,300 | 296 |

`giant` kept up, and workers took all 466 witnesses a second. But [the backlog broke spans up](backlogs-keep-spans.md), their proofs [filled the couriers unseen](slow-witnesses.md), and at 310 s nearly every slot waited for an acknowledgement.
From 240 s `giant` was refused for lack of space: an unproved leaf reserves 1.5 MB, and a worker had 24 GB of disk. That may have held it back in the second run too, where we did not record it.

## The fourth run

**The question.** Both causes have a fix, and neither fix could be tried at this load on one machine. Does the same cluster now get through the outage?

**The answer.** It carries the load, but misses the target. One run of `c8102753`, with no promise broken. The hosts took less than in the earlier runs, mostly under 1 of a worker's 8 cores, so not all of the gain is ours.

| | the second run | this run | target |
|---|--:|--:|--:|
| All batches on time | 93% | 98.0% | 99.9% |
| Blocks with a window of 10 s: on time; median | 11 to 13%; 16 to 18 s | 43 to 59%; 9.6 to 10.4 s | 99% |
| `giant`: on time; median | 17%; 585 s | 90%; 52 s | 99% |
| The other 200 rollups, on time | | all | 99% |
| Proofs for a batch | 57 | 18.9 | |
| Bytes for a leaf | 8.2 MB | 5.66 MB | 5.5 MB |
| Extra work | 2.3% | 3.2% | 6% |
| The longest pause of writes | 1.4 s | 1.1 s | |
| The node with empty disks was whole after | 3 min 34 s | 3 min 50 s | 5 min, and no batch late |

| seconds | 179, calm | 360 | 500 | 650, the surge's end | 760 | 840, after the return |
|---|--:|--:|--:|--:|--:|--:|
| Jobs waiting | 0 | 900 | 200 to 1,300 | 5,800 | 5,500 | 0 |
| Batches marked late so far | 5 | 25 | 36 | 60 | 81 | 118 |
| A worker's disk, GB | 8 to 10 | 16 | 14 | 17 to 23 | 17 to 18 | |
| A coordinator's memory, MB | 620 to 680 | 830 | 800 | 850 to 910 | 850 | |

### Where the time goes now

| seconds since the seal | half | 90% | last |
|---|--:|--:|--:|
| Batch accepted | 1.3 | 1.6 | 53 |
| Leaves offered, half of which are `giant`'s | 12 | 63 | 91 |
| Batch final | 16 | 32 | 116 |

| provers' slots, over the whole run | computing | waiting inside a span | fetching | delivering | lost leases | no lease |
|---|--:|--:|--:|--:|--:|--:|
| | 40% | 9% | 1% | 8% | 4% | 38% |

A block's mean critical path was 5.5 s of proving, 2.9 s of the log's round trips and 1.7 s of waiting, for one of the three streams. In the outage a surviving worker used 4.5 of its 8 cores, and a coordinator 2.6 of 4.

**What is left.** The outage's 3,340 slots are the limit now, and not the 140 cores. There are 170 to 210 offers a second in the outage against 55 when calm, so spans are still smaller than they should be. We infer that a block then finds too few whole servers.
The backlog was flat until the surge, and at a higher level after it. `giant` was twice told to wait 30 s for disk space, which the report does not count as refused.

### The quarter, whole

`drills/quarter-target.toml --seed 2` at `c8102753`, for all 40 minutes, with the outage of 30. It had 16 cores at a high priority, of which it used about 8, beside a load of 100 to 240. Its data was in memory, up to 38 GB, so no sync cost anything.
The file's own seed was not run. No promise broke, and nothing was refused.

| one run each | the drill | the simulator | target |
|---|--:|--:|--:|
| All 5,225 batches on time | 99.92% | 99.98% | 99.9% |
| The blocks, which are the worst rollup | **98.0%:** 4 of 198 late | 99.5% | 99% |
| The median of all; of a block; of `giant`, s | 13.9; 7.5; 23.8 | 13.0; 7.7; 22.1 | within 15% |
| The p99 of all, s | 37.9 | 27.0 | within 15% |
| Bytes for a leaf | 5.02 MB | 4.84 MB | 5.5 MB |
