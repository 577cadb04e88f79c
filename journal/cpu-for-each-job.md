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

## A second pass, whose largest gain was not kept

On 32 idle cores, `425c1b18` did 6,517 and 6,393 jobs/s, against 7,404, 7,027 and 6,889 for `5f755797`. That is 0.91 times.
Here are the shares of all CPU time, from one profile each with slowed clocks. The second build has other changes too.

| change | `425c1b18` | `910d8b20` | by itself, best of many |
|---|---|---|---|
| Frequent signers' points are added in variable time (`protocol/src/frequent_signers/`) | 17.4%, of which about 5 for making tables | 9.5% | a check takes 15.5 µs, against 27, and 40 for a recovery. A table takes 1.1 ms on average, against 3.7 |
| A stand-in seal's 64 hashes are checked in vector lanes (`proof/src/stand_in/lanes.rs`) | 2.0% | 1.2% | 0.9 µs with AVX-512, against 4.6 |
| An encoding starts with room for 128 bytes | 0.5% in `realloc` | 0.3% | |
| Rare waits are boxed, and a gateway opens a delivery once | 4.6% in `memmove` | 4.6% | no gain that shows |

**The sums.** libsecp256k1 offers only a constant-time addition, and inverts after each call. We wrote the field's multiplication and one addition formula.
The curve's endomorphism halves a table, so windows of 6 bits take 45 kB, and a sum has 66 terms. The code sees no secret, and a sum that does not match leads to an ordinary recovery.
Tests compare it with long division and with libsecp256k1. Compiling it with `mulx` gained nothing.
**They were then taken out again,** and commit `e1d22fc9` keeps them. These sums decide whether a signature is genuine, a stranger chooses their inputs, and random tests rarely find a lost carry.
They gave most of this pass's gain, but the goal is missed with them too. The figures below include them.

**The lanes** help only the stand-in, and proving is as slow as it was. With SSE2 alone they gained nothing, so `fearless_simd` chooses the width at run time.
`multiversion` was as fast, but would have changed the features of `syn` for the whole build.

**Both builds at once,** on the same four cores, with clocks slowed twelve times. One run of `coppice bench --seconds 12`, with frame pointers:

| | jobs/s | coordinators' µs a job | the load's | CPU of the whole run for each batch |
|---|---|---|---|---|
| `425c1b18` | 7,047 | 2,615 | 789 | 1.90 s |
| `910d8b20` | 7,993 | 2,189 | 735 | 1.67 s |

*Runs of 3 s did not show that gain.* In turn on a busy host, the new build did 7,162, 5,440 and 5,387. A plain release build of `425c1b18` did 6,998, 5,925 and 6,491, and `5f755797` did 7,032, 5,975 and 6,890.
At once, the new, the old and `5f755797` did 7,340, 7,604 and 6,832. We think that so short a run is too noisy: the 64 batches start together, and take over 4 s to finish.

### Not kept

Commit `9eea5dd4` has a switch for each row. These are runs of 8 s on 32 cores, from which the host took 30 to 40% of the CPU time, and less as time went on.
So the rates show little, and the CPU times compare only at like rates.

| | jobs/s | coordinators' µs a job |
|---|---|---|
| `5f755797` | 3,713, 4,022, 4,435 | 3,421, 3,362, 3,153 |
| **all that was kept** | 3,689, 4,252, 4,853 | 3,159, 2,931, 2,777 |
| groups 35 ms apart, confirmations 15 | 3,585, 4,898 | 3,051, 2,701 |
| groups and bundles 25 ms apart, confirmations 10 | 4,342, 4,924 | 2,838, 2,653 |
| groups 50 ms apart, bundles 25, confirmations 20 | 5,066 | 2,455 |
| only confirmations 15 ms apart; only bundles 25 | 3,982; 3,380 | 3,003; 3,162 |
| pools take shares of 32 items | 4,245 | 2,859 |
| and two threads each for clients and vetting | 3,958, 5,645 | 2,984, 2,487 |
| shares of 3, and eight threads for clients | 4,843 | 2,854 |
| huge pages, with 30% more memory | 4,685, 4,789 | 2,671, 2,741 |
| and groups 35 ms apart, confirmations 15 | 5,676 | 2,458 |
| the allocator never gives memory back | 4,707 | 2,787 |

The longest gaps saved about a tenth in one run. They would cost every level of a tree that much latency, unless they followed the load. That needs a quiet machine to judge.

### What is in the way

Applying entries is 16% of the CPU time. That is about 100 µs a job on one thread of each node, so at 9,100 jobs/s that thread would be 90% busy.
The load is 25%. Of those, 6 points are signing, about half of it the fresh blinding that guards provers' keys. The kernel has 12%, and the allocator 8%, spread over many callers.
Adding the points of many signatures in affine form, with shared inversions, should save 3% more by our count of multiplications. It was not built.

## At the release

`coppice bench --seconds 20` on 32 cores, in turn, without our own sums. The host was busy. The last column is the time that the cores waited for the host, over the CPU time that they got, in a whole round of benchmarks.

| | jobs/s | p99 ms | coordinators' µs a job | the load's | waiting |
|---|---|---|---|---|---|
| `5f755797` | 3,777, 4,261, 5,923 | 314, 279, 212 | 3,537, 3,395, 3,016 | 921, 884, 743 | 61, 40, 13% |
| `fb6fc130` | 3,634, 4,482, 6,016 | 368, 289, 223 | 3,638, 3,184, 2,890 | 1,025, 877, 770 | 33, 19, 6% |

The pairs give 0.96, 1.05 and 1.02 times. **No gain is shown.**
