# Spans under load, and whole servers for tight batches

**The problem.** In `half-the-cost.toml` the streams of 10 s blocks had 70% on time over seven minutes, and spans fell apart once the region was lost.
On separate machines coordinators also allowed only 120 to 280 offers a second, and blocks waited 8 s in that queue.

All figures are from `coppice sim`, unless they say otherwise. *Short* is the target for four minutes, with the fault at 72 s and the surge in its third minute. *Hard* is the same with 40% of the provers cut.
Both are harsher than the target, and each row is a mean over seeds 45, 1 and 2. The code changed between tables, so compare within one.

## Why spans fell apart

We traced every lease. It was not late witnesses: leaves were offered 1.5 s after the seal, as before the fault.

1. **Fragments never healed.** With a queue, each slot is taken in the command that frees it, so it comes free alone again. Single jobs hold 6.8 slot-seconds a leaf, and spans 5.5.
   So the queue grew, and within 24 s of the fault no block had one span of eight.
2. **Dealing made the fragments.** With no server free, any home took a leaf of a fresh row of 16. The next server then took the rest in pieces of 1, 2, 4 and 8.
3. **Room is counted in slots.** A block needs whole servers, and twice its width, since a window of 10 s has no room to find a stall. Room left it scattered slots of the slowest machines.

## What each rule gains

| short; hard | late blocks, of 162 | a block's median, s | proofs a batch | `giant`'s median, s |
|---|--:|--:|--:|--:|
| Before (short, seed 45, fault at 66 s: of 54) | 44 | 13.9 | 85.9 | 30.7 |
| **All three rules** | 1; 5 | 7.9; 7.9 | 15.8; 21.3 | 26.9; 39.9 |
| No standby | 15; 10 | 8.9; 9.6 | 14.0; 24.2 | 25.4; 35.2 |
| Gaps are taken at once | 3; 4 | 7.9; 7.7 | 17.6; **35.7** | 25.7; 33.2 |
| Servers take the rest of a dealt row at once | 1; 5 | 7.9; 7.8 | 21.4; 25.3 | 30.1; 43.8 |
| Only servers faster than usual go on standby | 3; 4 | 7.8; 7.8 | 15.8; 21.7 | 26.8; 39.7 |

The late blocks that we looked at were sealed at the very moment of the fault. Standby and idle gaps cost the largest rollup about 5 s and 7 s in the hard case.

Room, the reserve, reach and neighbours were **not folded into one budget.** None of them had to learn anything. The index of idle machines got two more kinds of group, and each job sees the groups that are open to it.

| also tried | result |
|---|---|
| Gaps are open while any server has four free slots | 25.3 proofs for 21.3, hard. Dropped |
| The two rules hold with no queue too | `posing-as-small` gained 4.8% on its test's seeds, and not 2.1%. They now need a queue |
| Small machines wait longer for a row, against that scheme | It gained 7.5 to 10% over six seeds, and not 7.2%. Dropped |
| A span may be as much slower as the queue behind it is long | `giant` took 36 s for 40, hard, and the quarter was as late as before. Dropped |
| The best servers stay on standby for good | Argued, and not built: the fastest machines would earn least |

## The queue for offers

A tight batch passes it, with up to a quarter of the rate. Short, with the coordinators' rate capped:

| offers a second | a block's median: in turn; passing | late blocks | proofs a batch | `giant`'s median |
|--:|--:|--:|--:|--:|
| No cap | 7.8 s | 1 | 15.6 | 26.8 s |
| 120 | 8.4; 7.9 s | 4; 2 | 12.6 | 33.7 s |
| 60 | 8.8; 7.8 s | 6; 1 | 7.2 | 42.0 s |

So with whole spans the target needs fewer offers than the governor allowed on separate machines at its worst.

**The governor is unchanged.** We guessed that round trips of 150 ms made its gauges long. In 75 s of `drills/quarter-target.toml` on real processes, with each coordinator pinned to one core,
no gauge passed 30 ms at its 99th percentile, and no limit was ever set. That build lacked the later work on witnesses.
With all five on one core, the log's gauge passed 300 ms in up to 6% of the readings, and a tenth of the limits were about 135 a second. That is like the run on separate machines, so the log is our guess for that too.
The load needed about 20 offers a second, so the limit held nothing up for long. All four blocks were late there, at 12 s, and we did not trace them. The warning now names the longest queue.

## The whole target

| | release 0.3.0 | must reach | seeds 45, 1 and 2 |
|---|--:|--:|--:|
| The worst rollup's share on time, with nothing refused | 4% | 99% | 99.5% on each |
| Bytes moved for a leaf | 10 to 11 MB | 5.5 MB | 4.92, 4.65, 4.68 MB |
| Extra work | 0.6% | 6% | 2.5, 2.3, 2.4% |
| Backlog late in the outage | | flat | `giant`'s slowest batch took 38, 41 and 45 s |
| Cores, memory, disk, and a node with an empty disk | | | The simulator has none of these |

**The margin is one block.** Each stream has 198, and may lose one. The block that is sealed at the moment of the fault is late up to half of the time. About one in 2,000 others loses a span and its copy.
The homes earn only 1 to 2% of the pay, since they are slower than every server.

| 75 s of the quarter, before the later work on witnesses | drill | simulated |
|---|--:|--:|
| Late, of 141 | 0 | 0 |
| The median: all; `giant`; `large-0` | 13.3; 19.6; 20.1 s | 12.4; 19.0; 20.4 s |
| Proofs a batch | 7.7 | 6.8 |
| MB a leaf | 5.25 | 4.98 |
| CPU of coordinators and workers, for a leaf | 0.068 s | |

That is one run. The simulator knows nothing of a coordinator that lacks CPU: with all five on one core the median was 23 s, where it says 12.

## Smaller fixes

| | before | after |
|---|--:|--:|
| `trial-farming` among servers, against 1.6 for honest work. A new name inherits its prover's pace | 4.6 | 0.4 |
| `servers.toml`, extra work. The budget counts what a winning span proved twice | 6.6% | 6.15% |
| And a losing span counts as the slots that it held | | 6.03% |
| The survey's scenario 570192, late batches over 26 seeds. A server that is back has trials on a quarter of its slots | 281 | 67 |
| The same on half of its slots | | 125 |

Of the seeds 710001 to 710230 with `--servers`, 217 are feasible. Before that last fix only 710012 was late, and now it is not. The others were not played again.

In 570192 an outage cost a server of 32 slots so many misses that it idled for 15 minutes, while batches were late.
Bearing with an overdue span while the budget is spent gave 6.4% for 6.6%, and was dropped. `storm.toml`'s proofs that make good stay outside the budget, or a staller could use it up for everybody.

## The quarter's hard seeds, and lending standby

`drills/quarter-target.toml` is late on two seeds of six, its own among them. We first blamed standby alone. But its fault cuts 30% of the *provers*, and ten of them have 40% of the slots.
The load is 499 GPU-seconds a second, and 529 in the surge. Each row is the whole 40 minutes, and the slots are the scheduler's own count.

| seed | slots left, of 1,198 | peak load over the capacity left | the worst rollup on time; refused | with lending |
|--:|--:|--:|--:|--:|
| 2 | 866 | 62% | 99.5%; 0 | 99.5%; 0 |
| 4 | 866 | 62% | 99.5%; 0 | 99.5%; 0 |
| 1 | 844 | 64% | 99.5%; 0 | 99.5%; 0 |
| 5 | 819 | 66% | 99.5%; 0 | 99.5%; 0 |
| 3 | 682 | 78% | 34%; 95 | 96.5%; 0 |
| 45 | 657 | 83% | 30%; 163 | 45%; 14 |

The whole target keeps 3,256 slots of 4,793 on its own seed, for a peak of 66%. Deadlines are promised up to 75%. So the two hard seeds are no quarter of the target, and the file is unchanged.
They are not beyond the machines, though. Two things waste them:

- **Standby idles.** About 80 of its 128 slots are free on average, while `giant` is late.
- **A backlog makes spans wasteful.** With the blocks' window at 60 s there is no standby, and `giant` still has only 64% on time on seed 45.
  It has 100% if a rollup with a backlog takes gaps, and thrifty spans whatever the risk.

The commit "Try lending standby to a rollup that is behind" has four rules and a test. A stream's next block is expected after the shortest of its recent pauses.

| a prototype on seed 3, where any rollup that is behind may borrow | late batches of `giant` | late blocks |
|---|--:|--:|
| None of the rules | 424 | 3 |
| All of them, and standby is never simply taken | 0 | 2 |
| Without loans that end before the next block | 346 | 1 |
| Without taking gaps when behind | 350 | 2 |
| Without leaving `excess` out of the price in a backlog | 277 | 1 |
| Without counting lent slots as room (a later build) | 447 | 1 |
| Loans only once the block is proved | 417 | 4 |
| Loans only to a rollup that is short of `need(75%)` | 260 | 1 |
| A rollup that is short within its share may take standby, as today | 0 | 7 |

That prototype also lent on the easy seeds, and put seeds 1 and 5 below 99%. So the commit lends only to a batch that is three times as old as its leaf takes.
On seed 45 no variant kept `giant` on time through the surge: the best had 57%.

**It was removed again.** It reaches 99% on no further seed, needs new stored state, and puts one stream of the whole target just under 99% on its own seed. It also moves the lateness to the blocks: 6 are late for 3 on seed 3, and 12 for 2 on seed 45. We did not trace those.
Our guesses are that loans take the slots of a crown's notice, and that a rollup which is out of time still takes standby.

## What is missed

The quarter's seeds 3 and 45 are late, as above. Untried: calling servers to standby only just before the next block is due.

**`coppice bench --slots 8` fell by 6%,** in three runs in turn on a very busy machine: 17,320, 17,213 and 15,419 leaves a second, against 18,363, 18,568 and 17,955 before.
That was an earlier build of these rules, with a few unrelated commits. We did not trace it. Our guess is the extra groups in the index of idle machines.

## Standby in a small fleet

Standby could take a quarter of the slots, rounded to the nearest server. So one rare tight batch idled one of three servers for good, and at 60% load 55 of another rollup's 101 batches were late. Without standby none was.
*We had tried the rule only on fleets of hundreds of servers.* It may now take an eighth, rounded down to whole servers. That is half of what the promise of deadlines leaves spare.
Of 80 random fleets of 2 to 10 servers, none then has a late batch of an ordinary window. Their tight batches are late 46 times, with standby or without. `late/standby-in-a-small-fleet.toml` is the test.

With this bound, `trial-farming` no longer pays over the eight seeds of its test on `real-time.toml`, where it [had gained about 7%](notices.md). The bound was not aimed at that, and we did not measure the margin, so it may be luck.
