# A backlog must not lower capacity

**The problem.** On eight cores, a network that carried 1,226 jobs a second got a burst of 102 batches. It fell to about 1,060 jobs a second, and never caught up.

## What grew with the state

| cost | when | now |
|---|---|---|
| Encoding and hashing the whole market, while the log waited | as often as a budget allowed | only the pages that an entry changed |
| Adding up the space of every open batch | each group of proofs, and each reading | a running total |
| Walking the 511 jobs of a batch that has no proof yet, to list its blobs | every 2 s | skipped |
| Forecasting 256 batches of every rollup | every 250 ms | long backlogs take turns |
| Asking 32 rollups about slow machines that they had just declined | each delivery | the answer is remembered for the tick |
| Reviewing every job | after each outage | each job learns of the outage when it is next looked at |

## The burst, on four cores

All runs shared a very busy machine, whose load changed the capacity by a factor of two. Each is one run.

| program | steady jobs/s, and the burst's batches | jobs/s before, and in the minute after | median | late | violations |
|---|---|---|--:|--:|--:|
| Before this work | 613 and 102, with 600 provers | about 500; 190 to 430 | stopped | | |
| 0.1.0 | 409 and 42 | 430; up to 1,100 | 49 s | 0 of 186 | 0 |
| 0.1.0, on a busier machine | 409 and 72 | 430; 350 to 640 | 143 s | 133 of 168 | 22, among them unfair slashes |
| After this work, likewise | 409 and 72 | 425; 250 to 470 | 128 s | 99 of 168 | 0 |

**The cause is not confirmed, and neither is the cure.** The fall was reproduced. Encoding took 7 to 8% of the coordinators' CPU before the burst, and `perf` could not attach during it.
After the changes, throughput still fell for a minute while most slots were idle. So the governor's answer to the burst's first wave is the next suspect.
[The governor was a cause.](governor.md)

`coppice bench --backlog 500` against `--backlog 20` won 244 against 362 jobs/s over 20 s, and 272 against 278 over 45 s. The profiles of the second pair differ by about 2% of the CPU, half of it in encoding.

## The market alone

`coppice bench market` hashes after every 16 commands, and always holds a copy. The build had no LTO.

| provers, rollups | µs a command | longest stall | a copy |
|---|--:|--:|--:|
| 600, 3 | 25, 27, 32 | | 0.2 ms |
| 20,000, 100 | 51, 63, 64 | 10 ms | under 1 ms |
| 100,000, 1,000 | 88, and 127 beside a compiler | 63 and 115 ms | 0.3 ms |

That misses the aims of 25 µs at 20,000 provers, and of 2.5 times from the smallest to the largest. The profile is flat: a quarter is lookups in maps, a seventh hashing, and a ninth the search for offers.
Huge pages gained 8% in one run. The longest stalls are readings that make 512 offers, so a lower bound on those should shorten them.

The count of steps does not depend on the machine. A small market takes 71 for a command.

| change | market | steps before | after |
|---|---|--:|--:|
| A job's slack is worked out only where it is read | 10,000 provers, 100 rollups | 148 | under 142, and 98 with the next change |
| Long backlogs take turns, and each batch's path is forecast once | 1,500 batches waiting | 248 | 83 |

`coppice bench snapshots --seconds 20` finishes again: in 3 minutes, with a longest acknowledgement of 102 ms.

## Not kept

- **Chunked maps of the scheduler's own** (`70abd525`), never timed. The market's pages make copies cheap too.
- **A bound on the leases that expire in one command.** A delivery is judged by its lease's phase, so a late proof could have been paid.
