# Where an acknowledgement's time goes, and the market's lock

**The problem.** [`coppice bench`](saturation.md) only just reached 10,000 jobs/s, and its p99 was
135 ms against a target of 100. This adds 3% to the first and takes 5 ms off the second.
**The p99 is still missed.** Every figure is from a virtual machine of 32 cores (AMD EPYC) that ran
nothing else.

## The stages

From timers that were not kept, over 4 s on all five nodes, one run each. In milliseconds, p50 / p99.
The host was taking CPU away during the first, so the two differ by more than the disk.

| | on disk, 8,046 jobs/s | in memory, 10,360 jobs/s |
|---|---|---|
| The acknowledgement, as the prover sees it | 83 / 182 | 61 / 130 |
| The same, from when its gateway reads it to when it has the receipt | 67 / 132 | 47 / 92 |
| Waiting for a group | 10 / 32 | 5 / 22 |
| Vetting | 23 / 47 | 13 / 30 |
| Committing and applying | 28 / 84 | 21 / 62 |
| A sync of blobs | 2.4 / 11 | 0.1 / 3 |
| A sync of the log | 4.3 / 19 | 0.1 / 4 |
| A client thread's wait for the market, when it has to wait | 1.9 / 21 | 1.5 / 12 |

Committing has the longest tail, even with no disk. The market was held for writing 40 to 46% of the
time, and the writer waited for it another 14%. A node's four client threads were blocked on it for
1.5 to 1.8 s of each second, and a blocked thread reads and writes no socket.

## What was changed

- Screening and appraising wait for the market without their thread (`Replica::look`).
- An offer brings the place of its inputs along, so sending a receipt does not take the lock.
- Vetting reads a copy of the membership. It took the lock three times for each group.

`coppice bench --seconds 7 --json`, six pairs in turn. The change won every pair on both counts, but
the ranges overlap, and it always ran second. Medians, with the range:

| | jobs/s | p50 ms | p99 ms | coordinators' CPU a job |
|---|---|---|---|---|
| `cbe4e27` | 10,097 (9,710 to 10,375) | 67 | 138 (131 to 146) | 1.90 ms |
| with the change | 10,420 (10,228 to 10,754) | 66 | 133 (125 to 139) | 1.86 ms |

Five earlier runs of each, while the host took up to 8% of the CPU, showed no difference in
throughput: 7,064 to 9,671 before, and 7,604 to 9,470 after.

## Wrong guesses

- *The lock is the 15 ms that no stage accounted for.* The median did not move.
- *Some setting is off.* One run of 5 s each, while unchanged code gave 9,323 and 10,167 jobs/s:

| | jobs/s | p99 ms |
|---|---|---|
| 3 ms for each entry in flight, and not 6 | 9,387 | 151 |
| 12 ms | 10,167 | 142 |
| Groups at most 12 ms apart, and not 25 | 9,735 | 146 |
| Recoveries in shares of 32, and not 8 | 9,716 | 150 |
| The same with two threads each for clients, heavy work and the log | 9,344 | 140 |
| A yield between entries, and four threads for the log | 9,775 | 139 |
| The allocator never gives memory back | 9,132 | 157 |

## Not taken: a slower build

Four cold builds ran side by side, so each took longer than it would alone (110 s for today's).

| | build | jobs/s, on the noisy host |
|---|---|---|
| Today's profile | 165 s | 7,604 to 9,470 |
| Four codegen units and thin LTO | 199 s | 8,312 to 9,816 |
| One unit and thin LTO, but sixteen for the lab, the audit and the command line | stopped at 250 s | |

Four units may be worth a few percent: 1.92 to 2.04 ms of CPU a job, against 1.98 to 2.13. That is
within the noise of those runs, and is the next thing to time on a quiet host.

## From a second child's delivery to its parent's offer

The target, a p99 of 20 ms, is met on 32 cores: a p50 of 5.8 ms, a **p99 of 10.2** and at most 27.2.
That is one run, at `1cc2bd1` with 600 processes, of
`coppice drill scenarios/drills/no-delay.toml --duration 45s --json`.
