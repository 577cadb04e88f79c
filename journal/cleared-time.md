# The cleared time, and which defences against overload earn their keep

**The problem.** The market's [grace past expiry](congestion.md) was measured on claims, so provers that claimed slowly
could bring it on. And `cleared_until` waited for proofs in hand, so one prover could put off everybody's slashes.
Both went with [the new slash rule](votes.md). Something must still protect a proof that is stuck in an overloaded
coordinator's sockets, since that [once slashed 149 honest provers](collapse.md).

**What was chosen.** A reading's `cleared_until` is the lease clock, less 20 times the node's queue delay
(`chores/cleared_time.rs`). The delay is the median wait for a turn on the node's threads, its workers' threads or its log.
No client can lengthen that by being slow itself. The factor, the cap of 300 s and the decay are the old grace's.
[Absences and censorship](streams.md) also hold it back.

## The experiments

Everything ran on four cores, provers included, with one mechanism or several switched off:

```sh
taskset -c 0-3 coppice drill FILE --duration 25s --provers-per-process 200
```

*Crowd* is the rig of [the collapse](collapse.md), with 8,000 provers. *Farms* is 400 provers of 64 slots, with leaves of 4 s,
merges of 2 s, round trips of 30 ms, and rollups that each seal 511 jobs every 2 s. The machine was very busy with other work, so the
table gives jobs for each CPU-second in the middle 80% of a run. Each figure is one run, and only large differences mean anything.

| switched off | crowd | crowd, all honest | farms, 3,066 jobs/s offered | decision, and the test that fails without it |
|---|---|---|---|---|
| nothing | 84 | 74, 72 | 146, 138 | |
| slower heartbeats (`tempo`) | **30** | | | stays. Only this rig shows it |
| the governor | **52** | **56** | 196, but queues of 1.8 s and up to 7 s | stays: `new_work_waits_while_clients_get_no_turn_and_goes_out_afterwards` |
| the four below, together | 77 | 73 | 137 | |
| the queue delay in the heartbeat timeout | | | | **went** |
| the service timeout that grows | | | | stays: `nodes_stay_in_service_while_the_log_grows_slow_for_all_of_them` |
| the stragglers' cut-off | | | | stays: `a_node_that_straggles_sends_its_readers_elsewhere_before_it_leaves_service` |
| the queue delay in the market's due times | | | | left to the scheduler |
| all six | no batch final in 311 s | | | |

The runs without the four, but for the first column, also had no lag in the cleared time. No honest prover was slashed in any run with only
honest provers, with the lag or without: the fixed margin of 10 s was enough there, with waits of up to 7.5 s. The lag stays for
the longer waits of the earlier collapse: `a_proof_that_waited_while_no_client_got_a_turn_is_not_slashed`. No honest member complained about a leader in any run.

## Threefold overload: the target is missed

The target is goodput within 20% of its peak. Farms, on four cores of a machine that ran only four such drills, three times:

| offered, jobs/s | won, jobs/s |
|---|---|
| 1,022 | 971, 973, 990 |
| 1,278, the peak | 994, 1,191, 1,199 |
| 3,833 | 665, 946, 866: **67 to 79% of the peak** |
| 3,833, with no governor | 686, 884, 899 |

Nobody was slashed, and queues stayed near 0.2 s. Nothing collapses: each job costs a quarter to a half more CPU once all
25,600 slots are full. In one profile the scheduler's `decide` was 8% of all CPU, and races add up to 4%. After the scheduler was rewritten
`decide` was 1%, the profile was flat, and one pair on the busy machine gave much the same ratio. A bound on open leases is the next thing to try.

## The benchmark with tiny proofs

Counting votes in the log cost `coppice bench` up to a fifth of its jobs, and its p99 rose by half. On 32 quiet cores, three runs of 7 s each:

| | jobs/s | p99 ms |
|---|---|---|
| as it was | 9,073 to 9,373 (six runs) | 193 to 230 |
| receipts after 300 ms, and copies grouped for 6 ms | 9,044 to 9,506 | 186 to 227 |
| that, and no digest of events, with answers woken on another thread | 9,219 to 9,664 | 195 to 212 |
| that, and segments twice as far apart | 9,537 to 9,834 | 186 to 193 |
| that, and **two threads for uploads** in place of four | 10,019 to 10,364 | 186 to 208 |

Each of the last three rows is the second with one change. Jobs times CPU for each job was the same in every row, so the machine is the limit. Only
the threads were taken: wider gaps would cost real networks latency. **Wrong guess:** that receipts multiplied under load. A job had 4.0 records throughout.

The p99 was the slowest of three chosen voters. A light proof now goes to one voter more. On a noisy host that took the p99 from 2.2 to 2.6
times the median down to 2.04 to 2.10, where it was 2.0 before there were votes. It costs about 4% of the CPU.
