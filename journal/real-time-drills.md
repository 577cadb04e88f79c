# What drills of real time showed: cold connections, late races, and a coarse clock

**The problem.** With [notices](notices.md), `one-block.toml` took 6.3 s at the median and up to 7.5 s at p99. Counting its round trips gives 4.9 s.
A stalled job of 200 ms waited 1.0 to 1.3 s for its copy. Each cause below was found by listing the steps of single leases from a drill's history.

## Cold connections

| cause | cost | cure |
|---|---|---|
| A machine's fourth call started at a [spare coordinator](failover.md), over a new connection | 2 round trips or more, for a leaf in most batches | No call starts at the spare while inputs are pushed |
| An off-duty gateway left to others the check that its own notice waited for | that merge's head start | It checks those proofs |
| The coordinators' lanes for proofs were dialled on first use | 3 round trips, for the first batch | The control lane opens the others |

The first cure at first covered only calls with bytes. But a short proof rides on the work stream, which counts it as a call without bytes. So in `brief-stalls.toml` honest leaves were 0.3 s late, and were raced.

## Races by round trips

The usual due time has a margin in proportion to the whole expected time, of which round trips are most. But round trips hardly vary.
So [a tight batch counts them](eight-round-trips.md#the-rules-in-full). At first only brief jobs did. A stalled leaf of 0.7 s in `real-time.toml` then still waited 3.0 s, while honest ones were accepted within 1.8 s.

The count assumes that a proof crosses in half a round trip, and [over real TCP](real-tcp.md) a long one may not. Every merge would then be raced. So the racing budget stretches these waits. That has not been tried over real TCP.

Two wrong guesses, both about a new network:

- Its first claim is its quickest, and made every other offer seem unanswered. The claim delay now counts as known after 48 claims.
- A claim counted for at most a tick above the mean, which starts at zero. The round trips were therefore learnt as proving time. The first 24 claims now count for up to a second.

With the simulator's [long links](simulator.md#long-links), an attacker who withheld merges until a rescuer was about to win passed its test's limit. A merge is now held back at 1.7 times its time to due, and a leaf at 2.

## The clock

A member has one reading in flight, and readings that share a commit set out together again. At 150 ms the ledger's dates moved in steps of 310 ms.
The time was then up to 0.63 s old by a model, and verdicts wait from 0.7 s on.

| option | |
|---|---|
| Several readings in flight | Not built. A leader could then save readings up, and the steps of the time rely on their order |
| A fixed turn for each member | Not built. A reading that misses its turn loses a whole round |
| **A member that follows another too closely falls back** | Chosen. It needs no agreement, and costs about 11 ms a round |

| in a model of five members at 150 ms, the least gap is | mean step | age of the time before a step, median and p99 |
|---|--:|--:|
| nothing | 281 ms | 630, 630 ms |
| a sixth of a round | 136 ms | 420, 591 ms |
| a fifth | 104 ms | 450, 570 ms |
| **a quarter** | 85 ms | 474, 540 ms |
| a quarter, with two members down | 218 ms | 630, 705 ms |

In a drill the dates then moved in multiples of about 80 ms. The lease clock should gain less where the members' monotonic clocks are far apart, since the same member's is then always the median.
The model was too hopeful. In `the_time_moves_in_steps_of_under_a_round_trip`, at 100 ms, the turns never settle, and steps reach 152 ms of a round's 204.
The likely cause is that followers also give way to the leader's readings, which come twice as often. That test is kept as a known issue.
No gain in a batch's time has been measured for this change alone.

## Measured

Release builds on one machine of 32 cores, with `coppice drill FILE --provers-per-process 8` (50 for `wan.toml`). Provers slept.
The earlier build had the first two cures of cold connections, and races of brief jobs. The later one is `261e0505`.

| drill | earlier build | later build | `sim`'s median |
|---|---|---|--:|
| `one-block.toml`, median | 5.02, 5.33 s | 5.30, 5.18, 5.20 s | 5.07 s |
| its p99 | 5.60, 5.87 s | 5.48, 5.33, 5.53 s | |
| its p99 to a checked proof | 5.61, 5.96 s | 5.53, 5.33, 5.61 s | |
| `real-time.toml`, late batches | 1 of 218 | **3, 11 and 10 of 343** | |
| its worst rollup's share on time, where 97% is expected | 97.8% | **93.9, 89.8, 91.8%** | |
| its median | 3.82 s | 4.41, 4.45, 4.44 s | 3.78, 3.70, 3.63 s |
| The usual load at 200 ms and 1% loss (`wan.toml`), median | | 69.7 s | 69.4 s |
| `failover.toml`, the longest of 40 pauses | | 0.53 s | |
| `brief-stalls.toml`, from a stalled job's offer to its next (20 jobs) | | median 1.10 s, worst 1.27 s | |

The second earlier run of `one-block.toml` kept its data in memory. The later ones had 26 cores, beside `failover.toml` on four and `brief-stalls.toml` on two.

**`real-time.toml` missed its expectation in the later runs.** The earlier run had the machine to itself, for 195 s. To save time, the later seeds (42, 1 and 2) and `wan.toml` all ran at once,
on one disk, with 17.5 cores busy on average. The worst batches of two seeds came at the same moments, which points to the shared machine. But the build changed too, so it was then [run by itself](#alone-on-the-machine).

A stalled leaf misses the second. An honest one takes 0.9 s at this distance, so little is left to gain. Of 23 honest merges that were raced needlessly, the median waited 0.76 s.

In `sim`, over five seeds, `stragglers.toml` went from 48.85 to 48.70 s, and from 5.05% to 5.11% of extra work. The simulator's model changed in the same step.

## Alone on the machine

`coppice drill real-time.toml --provers-per-process 8`, on 32 cores with no other drill. Each seed ran once, and met `[expect]`. Seed 44 was shortened to save time, and still had the leader's death at 156 s.

| seed | commit | length | on time | `block`: median, worst, of 10 s | the worst `small`, of 8 s | writes paused | extra work |
|--:|---|--:|---|---|--:|--:|--:|
| 42 | `fb6fc130` | 300 s | 343 of 343 | 6.0, 9.1 s | 7.4 s | 1.10 s | 1.47% |
| 43 | `fd64100e` | 300 s | 343 of 343 | 6.0, 8.9 s | 7.1 s | 1.12 s | 1.30% |
| 44 | `fd64100e` | 187 s | 209 of 209 | 6.6, 9.2 s | 7.4 s | 1.24 s | 2.83% |

So the shared machine is the likely cause of the misses above. The median of all batches was 4.0 s in each run.
The quotes were poor: the reports gave 60%, 60% and 0% as within 1.2 times the quote. That was not traced.

## Left as it is

An operator that seals every 2 s at this distance outruns [its own questions](asking-ahead.md). Its batches were acknowledged in 1.5 to 1.8 s in runs, and otherwise in 1.1 s.
