# The smaller figures of release 0.4.0

[Benchmarks](../docs/benchmarks.md) has the main ones, and the hardware.

## The bench

The provers have 1,200 slots in all, and `--slots` says how many each has. Batches have 256 leaves and the recursive stand-in. A new one is submitted whenever one has had its final proof checked.
Up to 64 are open, or as many as store 2 GiB. A leaf counts once, when the first proof over it is acknowledged. With `--no-spans` or `--slots 1` every job is leased and stored by itself, and a leaf is two jobs.

`--witness-bytes` measures what a witness's bytes cost. Its leaves mostly go as single jobs, since no leaf of 1 ms is kept waiting for its neighbour's witness.

At `78afef89`, three runs of 10 s with a bridge gave 19,736, 18,901 and 16,286 leaves a second, and those in turn without one 18,746, 19,080 and 17,682. The medians differ by less than the noise.

About half of [the loss with single jobs](single-jobs-cost.md) is the recursive stand-in's own cost.

One run each at `fb6fc130`. Four workers win 4.5 times what one does, against a target of 3.4. The busy host probably raises that ratio, since one worker ran in the first round and four in the last.

The workers' cores are the limit: they were at least 95% busy. A job took them 73 to 84 ms, of which its three checks are 60.
Next to give out are this machine's 32 cores, of which the last run used 27. On separate machines, [the workers' CPU](gigagas.md#what-gives-out-next) is still the limit with 30 workers.

## Where the time goes

```sh
testing/timing/tables.py coppice drill scenarios/one-block.toml --provers-per-process 8 --json
```

It runs any `drill`, `sim` or `bench`, and prints tables. On separate machines, give it `--watch SECONDS` on each coordinator and worker, and `--report FILE` for the report.

| table | measured from |
|---|---|
| When half, 90%, 99% and all of each phase had ended, and how long each part of a lease took | What operators and provers saw. It is `timing` in the report's JSON |
| The share of the slots' time that goes to computing, to fetching and delivering, to lost leases and to waiting | The same. The wait inside a span is its time less its work, at its group's mean speed |
| Why the last tenth of each batch's leaves were last | The part of each such lease that lost the most against the batch's median |
| The cores that coordinators and workers spent on computing, sending and disk calls, and how much they waited for a core or a disk | `/proc`, ten times a second over the whole run. It takes `perf` to split the kernel's part |

## Drills on one machine

```sh
coppice drill scenarios/FILE --provers-per-process N
```

A process of provers has one thread, so long proofs need a small `N`. No drill broke a promise.

| `FILE` | `N` | commit, and runs | measured |
|---|--:|---|---|
| [`one-block.toml`](real-time-drills.md#measured): 1.9 s of proving, round trips of 150 ms | 8 | `261e0505`, three runs on 26 cores | a p99 of 5.48, 5.33 and 5.53 s from seal to final |
| [`real-time.toml`](real-time-drills.md#alone-on-the-machine): windows of 8 and 10 s, cheaters and a dead leader | 8 | seed 42 at `fb6fc130`; 43 and 44 at `fd64100e`. Seed 44 ran for 187 s of 300 | 895 of 895 on time. The slowest blocks took 9.1, 8.9 and 9.2 s. [With four drills at once, batches are late](../docs/known-issues.md#speed) |
| `drills/failover.toml`: 40 losses of the leader | 8 | `261e0505`, one run on 4 cores | writes paused for at most 0.53 s |
| `drills/brief-stalls.toml` | 8 | `261e0505`, one run on 2 cores | each of 20 stalled jobs was offered again within 1.27 s |
| [`real-bytes.toml`](data-plane-speed.md#at-the-release): 510 jobs/s of 250 kB, and a dead follower | 200 | `fd64100e`, one run | 480 of 480 on time, with 27 cores busy. **The stretch was 2.06** |
| [`zkvm-bytes.toml`](data-plane-speed.md#with-the-new-governor) | 100 | `49d2493b`, one run on 24 cores | all on time. **The stretch was 2.25,** with all provers on one thread |
| | 3 | `0dc0747e` with larger syncs, one run of 140 s on 24 cores | all on time, with a stretch of 1.38 |
| [A burst](governor.md#results) of 102 batches on top of 1,226 jobs/s. `drills/burst.toml` is a smaller one | 200 | `49d2493b`, one run on 8 cores, beside another drill | none late. **The median was 78.5 s** |
| | 200 | `0dc0747e`, likewise, on another machine | none late. The median was 46.1 s |

## As the state grows

| | command | commit, and runs | measured |
|---|---|---|---|
| [A backlog](governor.md#results) of 20 and 500 batches | `coppice bench --backlog N` | `49d2493b`, one run each | 4,945 and 4,622 jobs/s |
| [A command in the market alone](pages.md), with 600, 20,000 and 100,000 provers | `coppice bench market` | `0dc0747e`; two, two and one runs | 17, 31 and 60 µs. The longest stall was 44 ms |
| Snapshots of 20,000 provers | `coppice bench snapshots --seconds 30` | `0dc0747e`, one run on 8 cores | the longest acknowledgement took 53 ms |
| [A node paused for 10 s](governor.md#results) at saturation | a drill | `0dc0747e`, a leader and a follower on 8 cores | whole again after 16 and 17 s |
| [A status read](pushed-confirmations.md#a-status-read), at round trips of 30 ms | 50 readers beside 600 provers | `49f819c5`, one run of a debug build on 4 busy cores | a median of 121 ms, against 271 in release 0.1.0 |
| [An audit](resuming-audits.md) of 72,000 entries | `coppice audit` | `49d2493b`, four runs on 4 busy cores | 3.3 to 5.1 s, against 14 to 23 in release 0.1.0. Resumed, 0.2 s |
| [2 and 20 GB of history](history-store.md#20-gb-under-a-bound-of-2-gb), with S3 and a local bound of 2 GB | the `history_store` benchmark: one node's storage, on tmpfs | about `453205c1`, one run each on 4 shared cores | at most 841 and 854 MB on disk, and **285 and 418 MB of memory.** A wiped node is whole within 2 s in both |

[The journal](features-timed.md) also times single commands, such as an upload of witnesses.

## Spans, in the simulator

Each is a mean over seeds 1 to 3 of `coppice sim`. *Without spans* is the same build, with `lacks = ["spans"]` for every prover. [The journal](half-the-cost.md#the-figures-for-spans) compares that with release 0.3.0.

| | without spans | with spans |
|---|--:|--:|
| `gigagas.toml`: proofs stored for a batch | 126 | 11.8 |
| Its slot-seconds for a batch | 339 | 345 |
| Its bytes moved for a leaf | 11.1 MB | 5.0 MB |
| Its largest rollup's median, and p99 | 18.7 s, 21.2 s | 17.8 s, 26.8 s |
| `gigagas-mixed.toml`: proofs stored for a batch | 126 (seed 1) | 19.5 |
| Its one-slot provers' share of the pay | 12.1% (seed 1) | 12.0% |

All 40 minutes of `half-the-cost.toml`, at `796de889`. No batch was refused. The simulator has no cores, memory or disks.

| seed | late, of 18,215 | the worst rollup on time | a block's median, s | extra work | MB a leaf |
|--:|--:|--:|--:|--:|--:|
| 45 | 1 | 99.5% | 7.3 | 2.5% | 4.92 |
| 1 | 2 | 99.5% | 7.1 | 2.3% | 4.65 |
| 2 | 2 | 99.5% | 7.2 | 2.4% | 4.68 |
