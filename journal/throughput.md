# Throughput on one machine: 7,500 jobs a second, and what is in the way

**The problem.** The target is 10,000 jobs/s with a p99 acknowledgement under 100 ms. It is not met.
([A later entry](saturation.md) takes this further.)

`coppice bench --seconds 8` on a virtual machine of 32 cores (AMD EPYC) that ran nothing else, three
runs each, in turn. Medians, with the range:

| | jobs/s | p99 ms | coordinators' CPU a job | the load's CPU a job |
|---|---|---|---|---|
| baseline (`3d69505`), without TLS or second opinions | 5,230 (4,571 to 5,448) | 218 (208 to 240) | 3.78 ms | 0.97 ms |
| **now** | 7,524 (7,432 to 7,599) | 150 (150 to 157) | 2.45 ms | 0.82 ms |
| now, with thin LTO | 7,551 (7,165 to 7,565) | 152 (150 to 163) | 2.43 ms | 0.81 ms |

The last two rows had clients keep a second connection, which was then dropped (see `overload.md`).
Each second opinion now costs a handshake again, and that has not been timed against these rows.

## What was changed

- **A signer is recovered once on each node** (`Opener`). A job took 16 recoveries and now takes 10.
  On 8 cores their share of the coordinators' CPU fell from 35% to 26%.
- **Fewer threads are woken.** An entry's records are recovered in shares of at least eight, and no
  longer one to a thread. A small proof is hashed where it arrives. The pools run on tokio's
  scheduler, which wakes a thread only while work remains. The last two took context switches from
  250,000 a second to about 130,000.
- **Groups and log entries grow larger under load.** Each costs signatures, calls and syncs on every
  node. Neither limit delays anything while nothing is in flight.

One run of 6 s each, while the host took away 11 to 18% of the CPU, so only the CPU column is worth much:

| longest wait for a group / for each entry in flight | threads for the log, heavy work, clients | jobs/s | CPU a job |
|---|---|---|---|
| 10 ms / 2 ms | 32, 4, 8 | 5,234 | 2.93 ms |
| 10 ms / 2 ms | 2, 2, 3 | 5,511 | 2.80 ms |
| 10 ms / 2 ms | 2, 1, 2 | 5,022 | 2.86 ms |
| **25 ms / 6 ms** | **32, 4, 8** | 6,249 | 2.61 ms |
| 25 ms / 6 ms | 2, 2, 3 | 6,083 | 2.59 ms |
| 25 ms / 6 ms | 2, 1, 2 | 5,812 | 2.62 ms |

## Wrong guesses

- *The allocator.* glibc's had a tenth of the profile. With mimalloc, on 8 cores, a job cost 1.70 ms
  against 1.69, and a coordinator held 406 MB against 247.
- *Link-time optimisation*, and *too many threads*: see the tables.
- *The signature floor is 0.4 ms.* A recovery takes about 75 µs on this machine, so it is 0.75 ms.

## What is in the way

From `perf record -a`, in cores, at 5,900 jobs/s. No function but the recovery has 2% in any one
kind of thread.

| provers and operators | recovering signers | clients' calls | Raft and the market | vetting, storage, checks | idle |
|---|---|---|---|---|---|
| 5.8 | 4.8 | 3.5 | 4.9 | 4.2 | 8.8 |

A job is three calls and two notices, each with its own system calls and wake-ups at both ends.
Carrying claims, inputs and deliveries on the work stream would avoid most of that, and is the next
thing to try. The load is a closed loop of 1,200 slots, so the p99 falls only as throughput rises:
100 ms needs about 11,300 jobs/s.

## At `aa36e7a`

`coppice bench --seconds 15 --json`, three runs each, in turn, on an idle machine of 32 cores.

| | jobs/s | p50 ms | p99 ms | coordinators' CPU a job | largest coordinator |
|---|---|---|---|---|---|
| baseline | 5,496, 5,693, 5,175 | 110 to 119 | 200 to 211 | 3.50 to 3.82 ms | 315 to 334 MB |
| `aa36e7a` | 7,100, 7,130, 7,194 | 82 to 83 | 207 to 212 | 2.57 to 2.59 ms | 434 to 450 MB |

That is 30% more jobs than the baseline, with no better p99 and a third more memory. It is also worse
than the 7,524 and 150 ms above. The kept second connection went, and the spare coordinator and
mimalloc came, in between; which of them costs the p99 has not been measured.
