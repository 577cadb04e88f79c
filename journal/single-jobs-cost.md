# What single jobs cost since spans

**The problem.** On a quiet machine, in turn with release 0.3.0, `coppice bench --no-spans` did 3,002, 2,702 and 2,479 leaves a second against 3,042, 3,138 and 2,752. The floor is 0.97 times.
**About one point of the ten was won back, so the floor is probably still missed.**

## About half of it is the load, which has changed

0.3.0's benchmark proves with the plain stand-in, and today's with the [recursive one](recursive-stand-in.md). So a proof has 8 seals on average where it had one, and each prover is in two pools.
A copy of the release build of `8eefd356` was given `system = "stand-in"` in its `load.toml`. The builds ran side by side on 12 cores of a machine with a load of 35 to 190, over 64 to 66 batches.

| CPU seconds of all processes, for the whole run | 0.3.0 | plain stand-in | recursive stand-in |
|---|--:|--:|--:|
| first run | 172 | | 198 (+15%) |
| second | 170 | 183 (+8%) | 202 (+19%) |
| third | 159 | 173 (+9%) | 183 (+15%) |
| fourth, with 66 and 65 batches | 130 | 135 (+5% for each batch) | |

These overstate the gap, because a slower run pays for its timers for longer. The benchmark was left as it is.

## Where the CPU goes

From one pair of profiles with call stacks, as shares of all of today's CPU time.

| | share | of which new |
|---|--:|--:|
| Signatures, with the making of keys' tables | 18% | 0 |
| Those tables alone | 4% | 0 |
| Applying entries | 6.5% | 1.3 |
| In that, keeping machines' slots in the pools' indexes | 0.5% | 0.3 |
| Checking seals | 2.7% | 2.0 |

*We guessed that the market's apply was most of the loss.* It is a quarter dearer, but that is little of the whole, and no call in it explains more than 0.3 points. The rest is spread over the runtime, HTTP/2, the allocator and the kernel.

## Kept

**The seals' check filled only half of each vector.** Its loop read and wrote `u64`s, so the compiler gave it four lanes, and the 32-bit arithmetic ran in 128-bit registers. The loop now has only `u32`s.
Checking one seal's 64 hashes takes **1.10 µs against 2.16** with AVX2, as the best of 300 rounds, three times in turn. That should be 1% of all CPU time with single jobs, and 6% with spans and tiny proofs (*derived*, and not measured on a network).
It helps only the stand-ins.

## Not kept

| | most that it could gain | why not |
|---|--:|---|
| Forcing a page's `Node::new` inline, so that its empty arrays are not copied | 0.3% | Tried. The count of instructions was the same |
| Keeping a pool's idle index when its last machine becomes busy. A full fleet builds it again for every lease | 0.2% | The state would no longer follow from the machines alone |
| Looking up what a slash can reach only when there is a slash | 0.1% | Not built |
| A gateway's `account_behind` remembering the signer that it recovers | 0.1% | Not built. It runs only until a connection is recognized |
| Making keys' tables with one shared inversion | 3% of a short run | libsecp256k1 does not offer it, and a long run makes each table once |
| Giving a key its table later than at 64 signatures, since it repays only after some 200 more | 4% of a short run | It gains only in a run that ends about then |

The largest gain that is known is still thin LTO with one codegen unit, at 7%, which [was refused](cpu-for-each-job.md) for its build time.
