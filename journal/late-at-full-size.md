# Why the target is late on separate machines

**The question,** written before the runs. At full size on separate machines, 43 to 59% of the 10 s blocks [were on time](the-target-on-separate-machines.md#the-fourth-run). The simulator had 99%, and a quarter of the load on one machine 98%.
No report told calm from outage, or said which stage is slow, and one machine cannot move the 2 GB a second. So:

1. Is it the machines and their links, the bulk load beside the blocks, or the outage? Which stage of a block grows?
2. At that load, do a site that is cut off, slow disks, a paused worker or a site that comes back empty break a promise, or bring a collapse?

**The answer.** No promise of safety broke in 8,047 batches. The deadlines did, for two reasons, and to cure one does not cure the other.

- **Blocks are late because their witnesses and proofs wait between workers,** in calm too.
- **`giant` is late because a full fleet gets smaller spans,** which cost more and so keep the fleet full. After one site was cut off for 45 s, the backlog grew with every prover present.

The simulator [now shows both](waits-between-workers.md). [Rows](rows.md) cure the second there.

## Method

One run each of `c7183bd3`, on 34 machines. Five sites had a coordinator of 4 cores and three workers of 8, and a sixth had 14 machines of 8 cores for provers and operators. Every two sites were 150 ms apart, with TCP tuned as in `deploy/sysctl/`.
The scenario was `half-the-cost.toml` for nine minutes, with a new seed, no surge and 30 s to make good. *Alone* is three minutes of only its blocks.
Provers slept for their proving time, but proofs, witnesses and checks had their full size. The machines were virtual: their hosts took a mean of 0.3 to 1.4 cores from each, and up to 3.6 of a worker's 8. Packets went through tunnels, which used those cores too.

## The outage

From 200 s to 440 s the leader's site and another were dead, and 30% of the provers were stopped. Of 4,004 batches 95.3% were on time, at 6.1 MB a leaf. None was refused, and writes paused for 1.9 s.

| the whole run | limit | median | 99% | on time |
|---|--:|--:|--:|--:|
| The three streams of blocks, with a window of 10 s | 6.7 s | 10.8 to 12.1 s | 27 s | **19 to 30%** |
| `giant`, with a window of 90 s | 12.3 s | 90 s | 144 s | **49%** |
| The other 199 rollups | | | | all |

A limit is the proving on idle servers, the documented round trips, and the time to send the witnesses. The next table leaves out each run's first 40 s. Alone, one of the first six blocks was late.

| a block, seconds since its seal: median; 90% | alone | calm | outage | the 100 s after |
|---|--:|--:|--:|--:|
| Its operator hears that it is accepted | 1.1; 1.2 | 1.3; 1.4 | 1.5; 2.0 | 1.6; 2.0 |
| **Its median leaf is offered** | **1.8; 2.8** | **2.6; 3.1** | **4.7; 7.0** | 3.0; 4.0 |
| Its slowest row is proved | 6.1; 6.8 | 7.5; 8.1 | 10.5; 13.9 | 8.6; 10.4 |
| Its root is proved | 7.2; 8.1 | 9.0; 9.5 | 13.2; 17.9 | 10.9; 12.5 |
| It is final | 7.9; 8.8 | 9.9; 10.4 | 15.4; 20.3 | 12.0; 14.4 |
| One delivery takes | 0.8; 0.8 | 0.8; 0.9 | 1.5; 1.9 | 1.0; 1.4 |
| On time | 33 of 33 | **21 of 36** | **4 of 60** | 5 of 24 |

| all batches, seconds since the seal | half | 90% | last |
|---|--:|--:|--:|
| Accepted | 1.3 | 2.3 | 82 |
| Leaves offered, half of which are `giant`'s | 19 | 89 | 118 |
| Final | 18 | 33 | 146 |

A batch's last leaves were last for more work (36%), a fault (34%), a slow machine (20%) or a late offer (7%).

| provers' slots | computing | waiting inside a span | fetching | delivering | lost leases | no lease |
|---|--:|--:|--:|--:|--:|--:|
| | 35% | 9% | 1% | 10% | 4% | 40% |

| mean cores: calm; outage | in programs | in the kernel, with the tunnels | waiting for the disk | taken by the host | idle |
|---|--:|--:|--:|--:|--:|
| A coordinator | 1.2; 1.3 | 1.1; 1.0 | 0.05; 0.04 | 0.3; 0.5 | 1.4; 1.2 |
| A worker | 0.5; 0.6 | 1.4; 1.7 | 0.1; 0.2 | 1.4; 1.0 | 4.6; 4.5 |

| | calm | outage | the 100 s after |
|---|--:|--:|--:|
| Offers a second | 50 to 160 | 140 to 280 | 200 to 340 |
| `giant`'s spans of 16 leaves, a second; its single leaves | 11.4; 5 | **0.2; 35** | |
| Jobs waiting | 0 | up to 6,400 | 0 after 50 s |

So the machines mostly waited, and what must change is how they work together.

## Six short faults

The same load had a fault about every 80 s, none for longer than 45 s: a paused worker, the leader's site cut off, slow disks at one site, a site wiped, half of the provers and operators cut off, and every coordinator killed.

- No promise of safety broke, and all 4,004 batches became final. Writes paused for at most 1.7 s, but for 16 s when every coordinator was dead for 4 s.
- The paused worker did no harm that could be seen.
- **From the cut of the leader's site on, the backlog grew in every gap between faults,** to 15,000 jobs, although the load was 42% of the fleet. There were 300 to 500 offers a second. A block fell into as many as 127 single leases, and took 50 s.
- On time were 9 of 129 blocks, 56 of `giant`'s 177 batches, 316 of 341 large ones and 3,152 of 3,357 small ones. Some of the late ones had an operator that was cut off.
- Once the others had stopped sealing, `giant` needed 200 s more, with two thirds of the fleet idle. One rollup's batches are accepted barely faster than it seals them.
- Sound nodes said that they were `repairing` for seconds at a time, in calm too.

## Why spans fall apart

The load is 467 leaves a second. From 260 s to 435 s the 3,349 live slots proved 379. The last five columns are in slots.

| leases | a second | leaves a second | proving | idle or fetching in a span | claim and fetch | delivery | lost copies |
|---|--:|--:|--:|--:|--:|--:|--:|
| 16 leaves | 3 | 52 | 205 | 44 | | 37 | 0 |
| 8 leaves | 12 | 98 | 388 | 107 | | 101 | 1 |
| 2 to 4 leaves | 46 | 152 | 612 | 183 | | 246 | 5 |
| 1 leaf | 63 | 61 | 274 | 15 | 43 | 119 | 7 |
| Merges | 69 | | 33 | 37 | 34 | 137 | 14 |
| Blocks | 5 | 17 | 47 | 23 | | 30 | 49 |
| **All** | 198 | **379** | 1,559 | 408 | 78 | 671 | 75 |
| All, in calm | 68 | 459 | 1,905 | 427 | 9 | 251 | 90 |

Of the other slots, 250 were between two leases, for a median of 0.13 s. Standby and room kept 173 free on servers, 27 were idle homes, and the 110 that remain must have stalled.
A leaf costs 4.8 slot-seconds in a span of 16 on 4 slots, 6.0 as 16 on 8, and **8.1 as 4 on 4.** Within 15 s of the fault, 16 on 8 fell from 74% of the leaves to 24%.
Small leases treble the proofs. That slows the deliveries, each of which holds its slots, and so the queue stays.

In one simulated outage, 8% of the leaves got their whole row. For the rest:

| share | cause | in `crates/scheduler/src/` |
|--:|---|---|
| 44% | The row was already broken, by a loss or by a cause below | |
| 18% | Room forbids long spans and admits 4 on 4, the dearest shape | `placement/widening.rs`, `shares.rs` |
| 10% | A home takes one leaf. Homes do under a tenth of the work | `placement/mod.rs` |
| 9% | The price favours speed | `placement/price.rs` |
| 7% | An ageing batch cannot afford to lose a span | `placement/widening.rs` |
| 5% | Gaps | |

**`giant`'s slow submissions follow from this.** Eight took 6 to 15 s, beside seven votes of "no space". By the code, an operator's open batches must fit the spare 35 GB at 2.5 MB a leaf, and in the outage one such vote is enough to stop a batch.
An operator submits one batch at a time, and each then took about its period of 3 s, so the lag stayed.

**The governor is not the cause.** Its first warning came at 290 s, when about 4,000 jobs already waited. It does count slots as leases, but to correct that would lower its limit.

## Why blocks are late

| medians, seconds | least | alone | calm | outage |
|---|--:|--:|--:|--:|
| From the seal to acceptance | 0.6 | 0.7 | 0.7 | 0.8 |
| From the seal to the first row's offer | 0.4 | 1.4 | 1.7 | 3.3 |
| **From the seal to the last row's offer** | 1.1 | 1.9 | **2.8** | **5.2** |
| To fetch and prove the slowest subtree | 4.2 | 4.2 | 4.8 | 5.3 |
| From there to the root's start | 0.2 | 0.3 | 0.8 | 1.4 |
| To prove the root | 0.6 | 0.6 | 0.7 | 0.8 |
| The root's proof to the operator | 0.6 | 0.8 | 0.8 | 1.9 |
| The whole | 6.7 | 8.2 | 9.9 | 15.6 |
| Roots begun on a notice | | 29 of 30 | 11 of 36 | 16 of 60 |

The least is from the documented round trips, or from the simulator. The whole runs until the operator has the proof.

In the outage a claim still took 0.6 s, and so did a single fetch. But the coordinators' gauges of delay reached 1 to 5 s, which only pushes between workers explain. **Nothing times a witness, so the rest is read from the code:**

- Two workers have one connection for proofs, which sends in order. Tight witnesses and tight proofs share it with all other proofs, and tight proofs share their queue at the coordinator too.
- A tight group of up to 16 MB is spread over all workers, and waits for the slowest. The rows of all three blocks were indeed offered in clumps.
- Nobody warms the connections of workers or of operators. The first blocks took 12 to 19 s. Even alone, the last offer needed six blocks to fall from 3 s to 1.8 s.
- Standby is exactly the 384 slots that the blocks need, counts busy slots, and is open to a late rollup. When a copy wins, the notice is void.

In calm the connection for proofs is nearly idle, so busy hosts or cold windows must explain the extra second there.

## What might cure it

These were tried in a throwaway copy of the simulator, with **constant** waits that were fitted to the run above, and not with [the model that it has now](waits-between-workers.md). Each run had 250 s, of which 170 in the outage, on seeds 45, 1 and 2.

| | late blocks, of 57 | their median, s | late of `giant`'s 80 | its median, s | proofs a second |
|---|--:|--:|--:|--:|--:|
| No waits | 0, 0, 0 | 7.2 | 0, 0, 0 | 26 | 118 |
| **The measured waits,** as in all rows below | 47, 48, 49 | 18.7 | 25, 7, 11 | 78 | 194 |
| A server gathers eight free slots | 46, 48, 46 | 16.3 | 46, 34, 35 | 109 | 124 |
| A slot is free once its proof is made | 51, 49, 46 | 16.1 | 0, 0, 0 | 57 | 196 |
| A server gets the tallest row | 48, 49, 47 | 17.1 | 24, 0, 0 | 76 | 144 |
| Spans keep no room | 47, 48, 49 | 17.7 | 25, 0, 11 | 75 | 183 |
| Homes keep off rows | 47, 50, 50 | 17.1 | 24, 0, 10 | 73 | 126 |
| **Rows:** those three, on the fewest slots | 51, 50, 48 | 16.2 | 0, 0, 0 | 49 | 56 |
| Leaves start as their witnesses arrive | 48, 44, 45 | 17.7 | 26, 16, 9 | 79 | 192 |
| Tight bytes wait only as they do alone | 19, 13, 16 | 9.8 | 22, 4, 8 | 75 | 189 |
| Rows, and sturdier standby | 45, 50, 48 | 14.9 | 0, 0, 0 | 47 | |
| The same, and tight bytes wait as in calm | 23, 27, 27 | 10.0 | 0, 0, 0 | 51 | |
| The same, and they wait as alone | 2, 1, 1 | 8.8 | 0, 0, 0 | 48 | |
| **The same, and early leaves** | 1, 0, 0 | 8.3 | 0, 0, 0 | 50 | |

The last row met the whole target of 40 minutes on all three seeds, with no margin: 99.49% for the worst rollup, nothing refused and 3.8% of extra work. Each stream lost one block. A late first block would make that 98.99%, and the simulator has no cold start.
Rows and standby were real code in the scheduler. **The rows about tight bytes and early leaves only changed delays,** so they state a need and prove no design. The slot that is free early had no protocol.
With waits that followed the rate of proofs, rows and standby alone left 33 of 57 blocks late, at a median of 10.3 s.

The order that follows from this:

1. **Rows.** In a large fleet that is half busy, a server gets the tallest row that takes at most four waves and a quarter of the window, and behind a queue on the fewest such slots. Spans keep no room, and homes keep off rows. The price of a backlog can then go.
   *Unsolved:* `servers.toml` goes from 33 s to 48 s with 9.2% of extra work, and the homes' pay from 12% to 3%. If the rule holds only behind a queue, that scenario passes and `giant` is on time, but proofs stay at up to 160 a second. Eight other scenarios passed. The tests and the attacks were not run.
2. **Tight bytes first:** a warm connection of their own, a group for each row, and no bulk pushes while they flow. Time each hop before that. Under bulk load, the last row must be offered by 1.9 s.
3. **Sturdier standby:** a fifth more, closed to others, relieved only by idle servers, and always in pairs. The notice follows the winner.
4. **Early leaves,** which are worth 0.5 s.

*Wrong guesses.* To gather free slots made `giant` later. To free a slot early helps, but keeps the flood of proofs, and without rows it failed in the surge, on one seed. Thin lines are not the cause: `mbit = 2300` does not make `giant` late.
