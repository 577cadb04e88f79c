# The CPU time of a tiny job

**The problem.** On 32 idle cores, `coppice bench` did 6,882 to 7,178 jobs/s at `5f755797`, with 2.8 ms of the coordinators' CPU for each job.
With pages, receipts and mirrored history it did 4,886 to 5,404, at 3.6 to 3.9 ms. The goal is 1.3 times `5f755797`, and **it is not met.**

## A small machine that acts as a large one

On four cores the benchmark did 263 jobs/s at 9.6 ms. Groups and entries leave on timers, so they held a few jobs each, and the profile showed only their fixed costs.
A preloaded library of 25 lines then slowed `clock_gettime`, `epoll_wait` and futex timeouts six times. Four cores gave 5,500 jobs in a slowed second, at 3.3 ms.
A single thread is also six times as fast there, so that method cannot show a serial limit. The shares below are from it, of all CPU time, the load's included.
Its builds had no link-time optimization at all, and the host was busy.

| signers' recovery | applying entries | the rest of the log's threads | vetting and storing | history | the rest of clients' calls | provers and operators |
|---|---|---|---|---|---|---|
| 14.4% | 13.8% | 10% | 14% | 4.5% | 10% | 20% |

## What was kept

| change | share before | after |
|---|---|---|
| Tables of multiples for keys that sign often (`protocol/src/frequent_signers.rs`) | 14.4% | 8.5% |
| A manifest's leaves are in pages. Each preview of a delivery had hashed all 20 kB | about 1.1% | under 0.1% |
| The stopwatch reads the wall clock once for each group or entry. The lab's clock is a file | 0.6% | under 0.1% |
| A request that is held already is not charged again, and a farm's size is looked up only at the limit | 0.9% | not measured |
| A lease remembers the digest of its terms from its offer | 0.4% | not measured |
| An answer waits for the entry in hand, and not for a turn at the market's lock | | not measured |

**The tables.** A recovery doubles a point 128 times and takes a square root. If the key is known, the same equation is a sum of 78 stored points, which libsecp256k1's
`combine_keys` adds. [An earlier entry](saturation.md) refused remembered keys, because a plain verification ignores `v`. This check compares the whole point, and whatever it does not confirm is recovered.
It helps coordinators' own signatures, farms, and provers of short jobs. In a fleet of 20,000 equal provers no prover signs often enough, and nothing changes.
It costs 53 kB for each such key, and 54 MB at most. Windows of 4 bits would take 33 kB and 13 more additions, and windows of 6 bits 88 kB and 9 fewer.

## What failed

32 cores of a noisy host, 8 s a run, in turn. Commit `5ee84166` has a switch for each row, and was built with thin LTO and one codegen unit.

| | jobs/s | coordinators' µs a job |
|---|---|---|
| `5f755797` | 5,806, 6,495, 7,073 | 3,086, 2,962, 2,746 |
| all that was kept, but for the tables | 6,172, 6,101 | 2,991, 3,053 |
| **with the tables** | 6,360, 7,097 | 2,754, 2,552 |
| and tokio's eager handoff of its I/O driver, with no LIFO slot | 6,316, 6,177 | 2,890, 2,924 |
| or entries applied on a thread of their own | 7,119, 6,614 | 2,625, 2,808 |
| or a short proof sent before its claim is answered | 6,229, 6,322 | 2,905, 2,893 |
| or both of the last two | 6,107, 6,345, 6,120 | about 3,000 |

- *We guessed that the market's lock was the limit,* since the profile had it held 70% of the time or more. But in every row, the rate times the CPU time is 18 or 19 cores. Only the CPU time counts.
- *We guessed that two waits in series left cores idle.* With one wait, the median acknowledgement went from 95 ms to 163, and no more jobs were done.
- **Thin LTO with one codegen unit** took a build from 190 s to 553 s on 32 cores. That is the first command that a new user runs, so it was not kept.
