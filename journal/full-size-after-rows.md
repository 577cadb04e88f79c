# The target on separate machines, with rows and the tight lane

**The questions.** The simulator says that [rows](rows.md) cure the backlog, and cannot judge [the tight lane](tight-bytes-first.md). One machine cannot move the 2 GB a second. So on the same 34 machines [as before](late-at-full-size.md#method):

1. Which hop of a witness or proof is slow, and do the changes shorten it?
2. Is `giant` on time through the outage, and does a backlog drain after a short fault?

**The answer.** No promise of safety broke. Offers and bytes meet their floors. **No one run has both the blocks and `giant` on time.**

- With the whole load, `giant` was on time, but only 12 of 60 blocks in the outage were.
- In a later run 53 of 60 were. But there `giant`'s operator had a slower machine, sent only three quarters of its load, and was late. So that run says too little about blocks under the whole load.
- A site that is cut off, slowed or wiped no longer starts a backlog of jobs. After the wipe, `giant` was late all the same.

## Method

One run each, with a new seed, and with the outage from 200 s to 440 s. Each had other machines, whose hosts took a mean of 0.1 to 0.9 cores from a worker. So differences of half a second between runs mean little.

| run | program | processors |
|---|---|---|
| Before | `1b7b00c7`, which times the hops and has no cure | with AVX-512 |
| Middle | First versions of rows, standby, the lane and batches side by side: `b5db8d4e`, `10387cc7`, `26d16b23` and `1ad04582` | with AVX-512 |
| Last | `26faca0e`, with one connection warmed at a time, as in `09527f5b` | without it for the provers and operators |

## The outage

| | floor | `c7183bd3` | before | middle | last |
|---|--:|--:|--:|--:|--:|
| `giant` on time | 99% | 49% | 100% | 100% | **27%** |
| Its median in the outage, s; the limit is 12.3 | | | 61 | 48 | 167 |
| Blocks on time in calm, of 36 | 35 | 21 | 31 | **32** | 36 |
| In the outage, of 60 | 48 | 4 | 2 | **12** | 53 |
| A block's median in calm, s; the limit is 6.7 | 8.5 | 9.9 | 8.5 | **9.2** | 8.5 |
| In the outage, s | | 15.4 | 13.5 | 10.8 | 9.0 |
| Offers a second: calm; outage; the 100 s after | ; 100; | 68; 198; over 200 | 106; 163; 236 | 79; 95; 80 | 53; 70; 46 |
| Bytes for a leaf, MB | 5.5 | 6.1 | 5.83 | 5.29 | 5.21 |
| The one-slot machines' share of the pay | | | 4.0% | 4.8% | 2.6% |
| What `giant`'s machine sent in calm, MB/s | | | 286 | 267 | **195** |

`giant` was on time before any cure too, on hosts that were quieter than those of `c7183bd3`. So the gain of rows shows in the offers, and in `giant`'s time.

## Where the time goes

| a block's medians, s since its seal: calm; outage | least | before | middle | last |
|---|--:|--:|--:|--:|
| Its slowest row is offered | 1.1 | 2.1; 3.9 | 2.6; 2.7 | 2.0; 2.1 |
| That is proved | 5.3 | 6.5; 9.3 | 7.1; 7.8 | 6.4; 6.7 |
| Its root is proved | 6.1 | 7.7; 11.8 | 8.5; 9.7 | 7.7; 8.3 |
| It is final | 6.7 | 8.5; 13.5 | 9.2; 10.8 | 8.5; 9.0 |

| a hop's median, s: calm; outage | before | middle | last |
|---|--:|--:|--:|
| Tight witness: upload, since the seal | 0.42; 0.58 | 0.47; 0.49 | 0.48; 0.48 |
| Its push between workers | 0.25; 0.52 | **0.56**; 0.29 | 0.40; 0.32 |
| Its verdicts, with the push | 0.42; 1.31 | 0.92; 0.82 | 0.54; 0.58 |
| Its entry in the log | 0.19; 0.35 | 0.18; 0.38 | 0.38; 0.38 |
| Tight proof: push | 0.18; 0.25 | 0.18; 0.19 | 0.18; 0.18 |
| Its check | 0.06; 0.08 | 0.06; 0.07 | 0.06; 0.06 |
| Its verdicts, with both | 0.25; 0.58 | 0.24; 0.41 | 0.22; 0.25 |
| Its entry in the log | 0.36; 0.36 | 0.36; 0.36 | 0.35; 0.33 |
| Loose witness: push | 0.29; 0.52 | 0.28; 0.48 | 0.22; 0.25 |

The queues of vetting and of pushes held no tight blob for over 0.02 s at the median.

| all batches, s since the seal: half; 90%; last | before | middle | last |
|---|--:|--:|--:|
| Accepted | 1.4; 2.2; 18 | 1.3; 2.0; 5 | 1.2; 1.4; 126 |
| Leaves offered | 10.9; 23; 48 | 5.3; 11; 39 | 9.4; 140; 183 |
| Leaves accepted | 20; 33; 56 | 16; 27; 51 | 21; 152; 193 |
| Final | 18; 32; 76 | 16; 29; 59 | 13; 21; 198 |

| provers' slots | computing | waiting inside a span | fetching | delivering | lost leases | no lease |
|---|--:|--:|--:|--:|--:|--:|
| Before | 38% | 8% | 1% | 9% | 5% | 40% |
| Middle | 39% | 6% | 0% | 5% | 5% | 45% |
| Last | 31% | 6% | 0% | 4% | 4% | 55% |

In the middle run's outage a worker had 0.6 cores in programs, 1.8 in the kernel, 0.2 waiting for its disk and 4.5 idle. Its batches' last leaves were last for more work (64%), a slow machine (18%), a fault (12%) or a late offer (3%).

## A lane of its own was slower in calm

We expected a quiet connection to beat a shared one. In the middle run's calm it took twice as long. All of a worker's connections had been warmed at once, so each had measured only its share of the line, and BBR keeps that rate.
Four ways were then played one after another on one set of machines, for 90 s of calm each.

| median; 90%, s | a tight push | its verdicts | a loose push | loose pushes a second |
|---|--:|--:|--:|--:|
| All warmed at once | 0.42; 0.95 | 0.61; 1.22 | 0.29; 0.70 | 800 |
| One at a time, and again every 20 s | 0.27; 0.74 | 0.41; 0.97 | 0.28; 0.65 | 780 |
| No lane: the connections of proofs | 0.33; 0.67 | 0.44; 0.79 | 0.22; 0.41 | 670 |
| **One at a time, once** | 0.22; 0.51 | 0.29; 0.64 | 0.23; 0.43 | 650 |

The last was chosen, since it sends no more ballast. The comparison is weak: the last two had less load, and the last run's calm had 0.40 s with the same code. No test shows the order of warming.

## Six short faults

The last program and another seed, on machines that all lacked AVX-512. `giant`'s machine sent 296 MB/s in calm. No promise of safety broke, and all 4,004 batches became final, 96.5% of them on time, at 6.2 MB a leaf.

| from, s | fault | writes paused, s | most jobs waiting | blocks on time | `giant` on time |
|--:|---|--:|--:|--:|--:|
| 64 | A worker is paused for 45 s. The row counts from 40 s to 143 s | | 16 | 19 of 24 | 35 of 35 |
| 144 | The leader's site is cut off for 45 s | 1.7 | 0 | 9 of 12 | 15 of 15 |
| 224 | One site's disks do 20 MiB/s and 200 operations a second, for 45 s | | 0 | 12 of 12 | 16 of 16 |
| 304 | A site is wiped, and starts 30 s later. The row counts 80 s | 0.3 | 0 | 18 of 18 | **6 of 27** |
| 384 | Half of the provers and operators are cut off for 45 s | 0.8 | 9,627 | 7 of 12 | 0 of 15 |
| 474 | Every coordinator is killed for 4 s. The row counts 70 s | 12 | 4,297 | 3 of 15 | 1 of 23 |

The waiting jobs were read every 8 s. At `c7183bd3` the backlog grew from the first cut on. Now none formed until half of the fleet was gone, and that was drained 87 s after the fleet came back, with the last fault between.
But from the wipe on `giant` was late with no job waiting: its batches took 113 s at the median, and later ones were refused for lack of disk space. Why its witnesses lagged is not traced.

## What stands in the way

- **One operator's uploads.** On the slower machine `giant`'s operator used 2.5 times the CPU, and sent 195 MB/s where it needs 256. The same program had sent 312 MB/s there minutes before. The SDK makes, hashes and signs a batch's witnesses on one task, which we infer is the limit. The open batches then filled their disk space, and new ones were refused for 30 s at a time. So the pace of catching up could not be measured.
- **A block's upload and verdicts** take 1.0 s of its 1.8 s over the limit. In the middle run all three streams of blocks used one gateway, whose three workers pushed every copy. [Early leaves](early-blocks.md) are not built.
- **The simulator** was fitted before these changes, and was not fitted again. It has blocks at 9.7 s in calm and about 12 s in the outage.

## What it costs on one machine

`coppice bench --seconds 8`, in leaves a second. Three runs in turn, on 32 quiet cores. The host was busy in the second run of `c7183bd3`.

| | `c7183bd3` | `647c82e0` |
|---|---|---|
| Tiny proofs, `--slots 8` | 19,884, 17,736, 18,824 | 20,390, 20,484, 21,006 |
| 250 kB | 9,490, 9,466, 9,192 | 9,538, 9,222, 9,462 |
| 1.3 MB | 2,592, 2,728, 2,622 | **2,570, 2,526, 2,518** |
| Tiny, `--no-spans` | 2,949, 1,285, 2,801 | 2,564, 2,892, 2,750 |

At 1.3 MB every run is slower, by 4% at the median. That is not traced.
