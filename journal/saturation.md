# From 7,100 jobs a second to 10,000, and why the p99 is still over 100 ms

**The problem.** [The first round of tuning](throughput.md) left `coppice bench` at 7,100 jobs/s with
a p99 of 210 ms. The target is 10,000 and 100 ms.

**The throughput is now met, narrowly, and the p99 is not.** `coppice bench --json` (20 s) on an idle
virtual machine of 32 cores (AMD EPYC), three runs:

| | jobs/s | p50 ms | p99 ms | coordinators' CPU a job | the load's | largest coordinator |
|---|---|---|---|---|---|---|
| `aa36e7a`, on an earlier day, for 15 s | 7,100, 7,130, 7,194 | 82 to 83 | 207 to 212 | 2.58 ms | 0.8 ms | 434 to 450 MB |
| `381200c` | 10,330, 10,342, 10,391 | 65 | 132 to 135 | 1.88 ms | 0.56 ms | 428 to 433 MB |

Nearly the same code gave 9,155 while the host was taking 4% of the CPU away. On 8 cores, in turn with
the old build, it was 3,016 to 3,123 against 1,940 to 2,292.

The experiments below ran on the same kind of machine, for 6 or 7 s each, once or twice. Identical
runs differed by up to 6%, and by more when the host took CPU away, so smaller differences show nothing.
They had timers around each stage of the pipeline, which were not kept.

## What was changed

| change | how we knew | what it did |
|---|---|---|
| [Calls ride on the work stream](errands.md) | the profile | 7,100 to about 9,200 jobs/s |
| Smaller pools of threads | 175,000 context switches a second | 9,600 to 10,000 or 10,200, with huge pages on in both, and a third less memory |
| The log's old files are freed on another thread | its syncs had a p99 of 31 to 51 ms, and the blobs' of 12 ms | a p99 of 11 to 13 ms; the longest fell from 85 ms to 25 |
| Signers are recovered while an entry commits | the apply loop was 96% busy, half of it waiting for them | 75% busy, and a median commit of 25 ms in place of 36; **no more jobs** |
| Claims wait to share an entry | 500 entries a second, each with four calls and five syncs | 360 entries, and a median commit of 20 ms; **no more jobs** |
| Readers get the market back before provers are told | client threads spent 1.4 to 3.7 s a second waiting for it | a tenth off the time that it is held |
| Trivial checks skip the pool, and second opinions are spread out | the profile, and a guess | nothing that could be told from noise |

raft-log deletes files on the thread that syncs. Every node lets go of its log at the same entry, so
on a file system that discards freed blocks, all five stopped together every few seconds. The files
are now held open while they are deleted.

A claim waits at most 40 ms, and on a quiet log a few. Its prover is proving meanwhile.

## Wrong guesses

- *A serial stage leaves a fifth of the machine idle.* The apply loop was one, and relieving it moved
  the queue and nothing else. The idle share was 16 to 23% with one thread in each pool or with sixteen,
  and with the data in memory. Work comes in bursts, since five replicas apply an entry at the same
  instant: a task of 0.7 ms then waits 3 ms for a core.
- *The kernel's scheduler can be steered.* Short time slices, `SCHED_BATCH` and a lower priority for
  the pools changed nothing that could be told from noise. `SCHED_IDLE` lost a sixth.
- *Second opinions make the p99*, by a handshake from every prover at the same moment. With none at
  all there were 2% more jobs, and the p99 was 136 ms.
- *Snapshots or checkpoints make it.* The slowest acknowledgement of each quarter second is about
  150 ms, whether or not one of them falls in it.
- *The disk.* With no disk at all there were 9% more jobs.
- *Longer gaps between groups and entries* gave 3% or less, and would cost real networks latency.
- *libsecp256k1 is built badly.* A recovery took 35 µs by itself, with or without `-O2` or its assembly.
  In the benchmark it takes 65 µs, presumably because the 32 cores are 16 with two threads each.

## Not taken

- **Holding claims back under load.** The benchmark is a closed loop, so time added to a claim comes
  off the acknowledgement, and the p99 would fall. A real prover's delivery does not wait for its
  claim, so it would gain nothing.
- **Signing without blinding afresh.** The `secp256k1` crate does so for every signature: 49 µs
  against 24. It is 3.5% of the machine, but only the load's, and it is a defence of provers' keys.
- **Verifying against a remembered key**, which spares a square root. It does not check `v`, so a
  replica that remembered the key and one that did not could disagree.
- **Huge pages.** 3% less CPU for 30 to 55% more memory.
- **`codegen-units = 1` with thin LTO.** 7% more jobs in each of two pairs of runs, for a build of
  308 s in place of 100 (with another build beside it at first). Thin LTO alone gave nothing.

## What is in the way

Shares of the busy CPU, from `perf record -a` at 10,300 jobs/s, where a job cost 2.43 ms in all:

| recovering signers | the provers' signing | the rest of the provers and operators | the kernel, for coordinators | all else in coordinators |
|---|---|---|---|---|
| 29% | 7% | 12% | 14% | 38% |

The design's ceiling of 80,000 jobs/s supposes 40 µs a recovery, on 32 whole cores that do nothing
else. At the 65 µs that one takes here, ten of them allow 49,000. We reach an eighth of the first and a
fifth of the second. Of the last column, no part (the market, hashing, allocation, tasks, HTTP/2,
encoding, history) is over a seventh.

With 1,200 slots, a job's round takes 1,200 over the throughput. The median acknowledgement is 55% of
that and the p99 twice the median, so 100 ms needs about 13,500 jobs/s, and not the 11,300 that we had
reckoned. That is a quarter off every job's CPU, or over a third of all that is not signatures.

The next thing to try is the market's lock. While a run of entries is applied, every client thread
soon blocks on it, and so does the sending of receipts, which looks up the next offer's inputs. About
15 ms of the median acknowledgement is in no stage that was timed, and this is the likely place.

## From a second child's delivery to its parent's offer

Every report now has `delivery_to_offer_ms`, from when the child's prover began to send. The target is
a p99 of 20 ms, on `calm.toml` without its `[network]` table.

| `coppice drill`, everything on one idle machine | p50 ms | p99 ms | longest |
|---|---|---|---|
| 8 cores, 91 s, 25 provers to a process, two runs | 5.9 and 4.4 | **24.1** and 14.9 | 53 and 68 |
| 8 cores, 600 processes, 91 s and 5 min | 4.3 and 4.2 | 16.9 and **29.2** | 56 and 96 |

In the one run that listed them, 26 of the 27 waits over 13 ms began within a quarter second of a seal.
Five coordinators then sync 6 MB each to one disk, and 256 provers start hashing on the same cores.

## What it cost elsewhere

One run each on 8 cores, as in [failover](failover.md), with no promise broken and every batch on time:

| worst `longest_gap_s` | before | now | target |
|---|---|---|---|
| `leader-loss` | 1.71 s | 1.64 s | 2 s |
| `follower-loss` | 154 ms | 152 ms | 200 ms |
| `gateway-loss` | 135 ms | 115 ms | 200 ms |
| `claim-storm`, from a heal | 2.2 s | 2.2 s | 5 s |

With 10,000 provers connected, the five coordinators held 1,554 and 1,594 MB together, against 1,514
and 1,531 before. That is about 5 kB more for each prover, if all of it is theirs.
