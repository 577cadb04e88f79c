# The figures of release 0.1.0

These two pages were the manual's figures until release 0.2.0. [Benchmarks](../docs/benchmarks.md) has the present ones.

## Benchmarks

Each figure with its target, its commit and the command that repeats it. Five coordinators throughout,
with fsync, signatures, TLS and vetting on, and every final proof checked. Provers wait out their proving
time unless it says that they burn it. [Scaling](../docs/scaling.md) says what follows from all this.
Nearly all are from before [many fixes, which cost about a quarter of the throughput](cost-of-fixes.md).
Figures from commit 0c25fbc or earlier are of the previous scheduler. [The journal](scheduler.md) measures the present one.

**Hardware.** Virtual machines on AMD EPYC hosts that had other tenants: one of 32 vCPUs, or several of 8
vCPUs and 32 GiB, joined by tunnels that use their own CPU. Such machines differ in speed by up to a factor of 2.

### What is missed

| target | measured |
|---|---|
| At saturation, a p99 acknowledgement under 100 ms | 184 to 202 ms at `11911a2`, on a busy host. Before the fixes it was 122 to 129 at best |
| At saturation, 10,000 jobs a second | 6,253 to 7,086 at `11911a2`, on a busy host. It was met only before the fixes, on a quiet one |
| With 250 kB proofs, 2.3 times release 0.1.0, with a p99 under 1 s | 2.1 times, with a p99 of 0.9 to 1.2 s |
| With long proofs, 90% of what the disk allows for three copies | 55 to 63% |
| Memory after 100,000 batches within 20% of that after 1,000 | 39 to 51% more, at 115 to 124 MiB |
| A restart after 100,000 batches within 20% | met in one run of three; the first page of history takes twice as long |
| Status reads under 100 ms at p99, with 20,000 provers | 75 ms for a final batch at `b6b5f5c`, but 110 and 127 in an earlier one whose leader was short of CPU |
| A stretch of 1.2 for 5% extra work, when 3% of leases stall | at `90e40f5`, p99 is 1.215 critical paths at 5.0% on average, and 1.23 on the worst of ten seeds |
| Every batch on time, where that is feasible | at `6efe089`, 14 of 1,805 feasible [random scenarios](#random-scenarios) had a late batch |
| Slow honest provers raise no p99 by over 5% | they do in 6 of 11 random scenarios, by 148% at worst |

### One machine of 32 cores

```sh
cargo build --release && target/release/coppice bench
```

Runs of 20 s, two builds in turn, with nothing else on the machine. The proofs take next to no work. A *busy*
host kept the machine's cores waiting for 7 s or more in all during a round, and a quiet one for under 1.

| host | | jobs/s | p99 ms | coordinators' CPU a job | largest coordinator |
|---|---|---|---|---|---|
| quiet | `d9f1697` | 10,844, 10,889, 10,937, 10,684 | 126 to 129 | 1.78 to 1.81 ms | 422 to 445 MB |
| | `7c96c2a` | 10,893, 10,764, 10,733, 10,774 | **122 to 129** | 1.78 to 1.81 ms | 430 to 440 MB |
| busy | `d9f1697` | 9,304, 9,685, 7,195 | 153 to 189 | 1.94 to 2.17 ms | 400 to 433 MB |
| | `b6b5f5c` | **9,232, 9,002, 7,668** | **153 to 183** | 1.98 to 2.11 ms | 402 to 407 MB |
| busy | the baseline, `3d69505` | 3,687, 4,096, 4,171 | 253 to 272 | 4.6 to 4.8 ms | 311 to 333 MB |
| | `b6b5f5c` | **8,668, 8,580, 9,490** | **147 to 167** | 1.97 to 2.06 ms | 398 to 429 MB |
| busy | `48445ee` | 8,845, 9,045, 9,195 | 159 to 166 | 2.07 to 2.16 ms | |
| | `11911a2`, after the fixes | **6,253, 6,877, 7,086** | **184 to 202** | 2.75 to 3.04 ms | |

At its best that is a seventh of the 80,000 that signatures alone would allow on paper, and under a quarter
of the 49,000 that they allow at this machine's speed. Recovering signers is 29% of the CPU, and
[the rest is flat](saturation.md), with the longest tail in [committing and applying](market-lock.md).

| three runs of `b6b5f5c`, on a busy host | command | measured |
|---|---|---|
| From a second child's delivery to its parent's offer | `coppice drill scenarios/drills/no-delay.toml --duration 61s` | p50 7 ms, p99 11 to 16 ms against 20 |

#### Long proofs, and workers

On a quiet host, the two releases in turn. All five nodes share one disk of about 2 GB/s, and the share counts three copies of each proof.

| `coppice bench --seconds 10` | release | jobs/s | p99 ms | coordinators' CPU a job | bytes written for each won | share of the disk |
|---|---|---|---|---|---|---|
| `--proof-bytes 250000` | 0.1.0 | 717, 711, 704 | 4,167, 4,025, 3,411 | 15.6 to 16.8 ms | 5.1 to 5.4 | |
| | `40fe985` | 1,479, 1,533, 1,493 | 912, 1,210, 1,182 | 10.8 to 10.9 ms | 3.1 | 55 to 60% |
| `--proof-bytes 1300000` | `40fe985` | 290, 305 | 841, 1,720 | 42 to 45 ms | 3.0 to 3.1 | 56 and 63% |

| `--proof-bytes 250000 --check 20ms --worker-cores 1`, once each | `--workers 1` | 2 | 4 |
|---|--:|--:|--:|
| jobs/s | 37 | 147 | 315 |
| what the workers' cores allow | 83 | 167 | 333 |

The run with one worker checked many proofs five times. That is fixed, but not measured again. [The journal](data-plane-speed.md) says what limits each figure.

#### Beside Aztec's proving broker

The broker of `@aztec/prover-client` 4.1.2 is one process, with no replication, signatures or checks. It ran in
turn with `coppice bench` at `d9f1697`, free to use the whole machine, with 600 agents that do no work on trees of 511 jobs. It was
started with `createAndStartProvingBroker` and a data directory, and driven over its JSON-RPC by a script of ours
that is not in this repository.

| | jobs/s | p99 acknowledgement | CPU a job |
|---|---|---|---|
| Aztec, 64-byte results | 1,501, 1,561, 1,478 | 540 to 609 ms | 0.84 to 0.90 ms |
| Coppice | 9,654, 10,946, 10,844 | 125 to 157 ms | 1.76 to 1.95 ms |
| Aztec, 224 kB results | 290, 310, 287 | 5.2 to 6.7 s | 4.4 to 4.8 ms |
| Coppice, 250 kB proofs | 591, 502 | 2.2 and 2.5 s | 18 ms |

So Coppice does **7.2 times the jobs for twice the CPU each**, or with big proofs 1.9 times the jobs for nearly four
times the CPU, counting all five coordinators. The broker used 1.3 to 1.4 cores. Four driver processes got 1,033 to
1,484 a second from it, so one driver was not the limit. Another machine had given it 2,300, which would make the ratio 4.7.

#### The market alone, and real proofs

| | command | measured |
|---|---|---|
| A command, with 600, 20,000 and 100,000 provers | `cargo bench -p coppice-lab --bench market` | 3.7, 7.5 and 11.8 µs at `b6b5f5c`, and 4.1 with 8,916 open batches; one run on 8 cores ([more](market-cost.md)) |
| 40,000 transactions and 511 Plonky2 proofs, which burn CPU | [its README](../backends/plonky2/README.md) | final in 146, 166 and 171 s at `7a61f83`; 134,820 bytes; checked in 0.42 s |

### Several machines

[Drills](../docs/testing.md#drills) says how to play a scenario on them. Each coordinator had 8 cores.

#### The brief, literally

[The brief](../testing/outside/promises.md#the-briefs-own-words) is the task that Coppice was built to.

```sh
coppice drill prepare scenarios/stragglers.toml --duration 10m --burn --hosts ash,elm,fir,oak,yew --shares 75 --out plan
```

One run, at `286dc5e`. The 600 provers were 600 processes on 75 machines, a core each, and **burnt** 377 cores on
average. They and the coordinators were in three sites 60 ms apart, with the scenario's 30 ms on top. The leader got
`kill -9` at 301 s, and was started again a minute later.

| on time | seal to final: p50, worst | stretch, p99 | extra work | writes paused | a coordinator's machine used |
|---|---|---|---|---|---|
| 60 of 60 | 50.3 s, 54.0 s | 1.29 | 5.5% | 1.39 s | 0.7 to 1.3 cores |

#### The two targets, and beyond

| | measured |
|---|---|
| [`scale.toml`](scale.md), one run at `b6b5f5c` | Met, with the leader killed: 2,003 of 2,003 on time, a stretch of 1.04 at 5.3%, at most 1,186 MiB a node, and status reads at 75 ms. At `d9f1697` it was also met with a node wiped and a third of the fleet gone and back |
| [Raised until it breaks](breaking-point.md), at `d9f1697` | About 5,000 jobs/s, of up to 10,200 asked. Batches are marked late and refused, no promise is broken, and refusals end three minutes after the load falls. A node then holds 2,360 MiB. One run; before the last fixes, late marks reached readers too late |
| [`real-bytes.toml`](big-proofs.md), with a retention of 15 s, one run at `b6b5f5c` | Met: 480 of 480 on time, a stretch of 1.21 against 2 at 5.3%, and 5.6 to 6.4 cores busy. It was also met twice at `dd21050`, after nine misses in twelve runs. There is little to spare: with checks a fifth dearer, `d9f1697` had **2.31** |

The links give each one's commands.

### Over time

`coppice bench history` and `coppice bench snapshots`, each on one machine of 8 cores, at about `6654436` and `dfb4a9b`.
[The journal](longevity.md) has every run, and what each lacked.

| | after 1,000 batches | after 100,000 |
|---|---|---|
| One node restarts | 180 ms | 160 ms; on two other machines 178 became 217, and **121 became 344** under heavy load |
| and gives its first page of history | 211 ms | **426 ms** |
| Memory at rest | 82 MiB | **124 MiB** |

During 45 snapshots of 20,000 provers and 300 open batches, the longest acknowledgement took 75 ms against 100.
A full batch adds 0.21 MB of history, so 30 days cost each node 54 GB at the brief's load and 1.8 TB at the target.

### Faults

Each drill once, on one machine of 8 cores. No drill broke a promise, and each had every batch on time.

| | command | commit | measured |
|---|---|---|---|
| Partitions, kills, a wipe, a rollback and a wrong clock | `coppice drill scenarios/storm.toml` | `b6b5f5c` | p99 of 106 s. Killing all five for 30 s paused writes for 31.4 |
| Stallers, and saboteurs high in the tree | `coppice drill scenarios/stragglers.toml --duration 10m`, and `sabotage.toml` | `7c96c2a` | a stretch of 1.208 at 5.2% extra work, and 1.14 at 1.6% |
| The leader dies or freezes, 40 times | `coppice drill scenarios/drills/leader-loss.toml --provers-per-process 50` | `794bcde` | writes pause for 0.52 to 1.29 s, [on a busy host of 32 cores](election-timeout.md) |
| A follower, 40 times, and a client's gateway, 6 | the same with `follower-loss.toml` and `gateway-loss.toml` | `7c96c2a` | 0.08 and 0.09 s |
| Hundreds of provers return after a cut | the same with `claim-storm.toml` | `7c96c2a` | writes resume within 1.8 s of each heal |
| Whole coordinators under seeded faults | `cargo xtask simulate --seeds 10000` | `b6b5f5c` | 139,125 faults, and no violation |
| [A check from outside](outside-check.md#on-the-final-code), on one machine and on five | an earlier form of [`cargo xtask outside`](../testing/outside/README.md) | `b6b5f5c` | no wrong answer in 276,416 calls and 135 faults |

### A fresh machine

A new clone of `b6b5f5c`, with an empty cargo home, on parts of one machine that was busy with other tests.

| | cores | took |
|---|---|---|
| `cargo run --release -- dev` | 2 | 10 minutes to build, and then 31 s from the first seal to its proof |
| `cargo xtask check` | 2 | 52 minutes |
| `.ci/run`, five times in a row | 26 | 13 minutes, and then 7 to 8 each |

### Random scenarios

```sh
cargo build --release
cargo run --release -p coppice-survey -- 1 400                 # seeds 1 to 400
cargo run --release -p coppice-survey -- 1 28 --properties     # rescaling, slow provers, a tiny rollup
cargo run --release -p coppice-survey -- 1 400 --gangs         # the brief's network, with a hostile minority
cargo run --release -p coppice-survey -- --print 17            # one scenario's file
```

The survey draws scenarios around 14 themes that were chosen to hurt. A scenario is *feasible* if a separate
reference scheduler finishes every batch within 80% of its window, and only those are played. `--binary PATH` judges
another build, `--new-keys` also draws `leaf_spread`, `hurry` and `machines`, and `--write DIR` saves the files.

With `--gangs`, 301 or more of 600 provers are honest, and three rollups use up to three quarters of their capacity. The rest
are up to three gangs, of any speed, slots, stake and mix of misbehaviour, which may behave well at first.

Of seeds 1 to 400, 378 are feasible. With the previous scheduler, at commit 0c25fbc, 70 of those had a late batch, and the worst-served
rollup averaged 93.4% on time. None broke a safety promise. [The journal](feasible-survey.md) has each theme.

At `6efe089`, 2 of the 474 feasible seeds from 200001 to 200500 have a late batch, at 3.9% extra work. With `--new-keys`,
it is 2 of 452 from 200501 to 201000. That was mostly luck: with [two earlier sets](scheduler.md#results-and-what-is-left) it is 14 of 1,805.
The two causes that were traced, [slow machines](bugs/slow-machines-missed-deadlines.md) and [long jobs](bugs/long-jobs-took-the-room.md), have since been fixed.

### The three policies

`stragglers.toml` with stall rates from 0 to 30%, under `race`, `timeout` (reissue at expiry) and `duplicate` (lease
every job twice). The command also prints a table. The plot shows the previous scheduler, that of commit 0c25fbc, as measured at `b6b5f5c`.
`timeout` and `duplicate` [now notice a stall 9 s later](bugs/leases-too-short-for-the-network.md), so it flatters them.

```sh
cargo run --release -p coppice-lab --example frontier -- docs/frontier.svg
```


## Scaling

What one network has been measured to do, what stops it doing more, and what 10 and 100 times the
target would need. The last part is arithmetic on the first. None of it has been built.

### Measured limits

Five coordinators throughout, with fsync, signatures, TLS and vetting on. Each source gives the
hardware, the commands and the runs that missed. All but the first two rows are from before [many fixes, which cost about a quarter of the throughput](cost-of-fixes.md).

| | measured | commit | source |
|---|---|---|---|
| Jobs a second, all on one machine of 32 cores | about 6,900 on a busy host, at a p99 of 184 ms. Before the fixes, 10,800 at 127 ms on a quiet one | `11911a2`, `7c96c2a` | [benchmarks](../docs/benchmarks.md) |
| Coordinators' CPU a job, when saturated | 2.7 to 2.8 ms, and 1.8 before the fixes. The arithmetic below takes 2.6, or 0.52 on each | the same | the same |
| `scale.toml`: 1,700 jobs/s and 20,000 provers, nodes of 8 cores | all on time; 3.7 to 5.3 cores of each machine busy, network included, and 1.2 GiB a node | `b6b5f5c` | [scale](scale.md) |
| Memory for a prover's connection | about 85 kB: half of 679 MiB live, over 4,000 connections | about `f854b92` | the same |
| The same nodes and fleet, asked for up to 10,200 jobs/s | a steady 5,000, in 2.3 GiB a node; the rest late or refused, every promise kept, and back to normal three minutes after the load falls | `d9f1697` | [breaking point](breaking-point.md) |
| `real-bytes.toml`: 510 jobs/s of 250 kB, nodes of 8 cores | all on time; 6 cores and 6.6 GiB of blobs a node, and a stretch of 1.2 against 2. With checks a fifth dearer, 10 GiB and 2.3 | `b6b5f5c`, `d9f1697` | [big proofs](big-proofs.md) |
| A command in the market: 600, 20,000 and 100,000 provers | 25 to 32, 51 to 64 and 88 to 127 µs, with hashing, on a very busy machine | about `a118d12` | [benchmarks](#the-market-alone-and-real-proofs) |
| Memory at rest after 1,000, 20,000 and 100,000 small batches | 82, 104 and 124 MiB, which misses the aim of 20% | about `6654436` | [longevity](longevity.md) |
| A restart after 1,000 and 100,000 | 0.18 and 0.16 to 0.22 s; all five at once, 1.2 and 1.2 to 1.3 s, without the 3 s for which they now listen first; history can be read after 0.2 to 0.8 s | `6654436` and before | the same |
| A wiped node after 100,000 | votes in 0.19 s, and is whole in 62 to 70 s | the same | the same |
| Snapshots of 20,000 provers and 300 open batches | 10 MB; the longest acknowledgement took 75 ms | about `dfb4a9b` | the same |
| History for a full batch | 320 kB, stored in 0.21 MB | `6654436` and before | the same |

### What history costs

Every coordinator keeps all of history for good. A full batch adds 320 kB: 178 for the stand-in's
final proof, and 142 for its leases, ledger entries, list of proofs and their indexes. The disk holds
that in about 0.21 MB. Transactions and inner proofs are pruned, so their size plays no part. That was
measured under a heavy load. A light one has thinner log entries, so allow half as much again.

| 30 days of | batches | each node's disk | before compression |
|---|---|---|---|
| three rollups, 0.1 batches a second | 259,200 | 54 GB | 83 GB |
| the target of many jobs, 3.3 a second | 8.6 million | 1.8 TB | 2.8 TB |
| the target of real bytes, 1 a second | 2.6 million | 0.54 TB | 0.83 TB |
| the same, if a final proof is 250 kB and incompressible | 2.6 million | under 1 TB | 1.0 TB |

Two things take longer as history grows, and neither holds up a vote or an answer. A wiped node
copies all of it, and until it has, it counts among the minority that may fail. And a node reads its
own back at 2.6 MB a second to find rot, which takes 13 days for the 2.8 TB. No history of more than
250 MB has been run.

### Ten and a hundred times

Take the worst of both targets together: 1,700 jobs a second from 20,000 provers, and beside them 510
proofs a second of 250 kB that take 10 ms to check. Today's design would then ask this of **each** node:

| | one unit | 1× | 10× | 100× |
|---|---|---|---|---|
| Signatures, calls and the log | 0.52 ms a job | 0.9 cores | 9 cores | 88 cores |
| The market, on one thread | 2 commands a job, of 7, 12 and 17 µs | 2% | 41% | **580%** |
| Checks, at three nodes in five | 10 ms a proof | 3 cores | 31 cores | **306 cores** |
| Proofs in, out and to disk | 250 kB | 128 MB/s | **1.3 GB/s** | **13 GB/s** |
| Blobs kept, for 50 s | | 6.4 GB | 64 GB | 640 GB |
| Batches in, at 6 MB | 3.3 a second | 20 MB/s | 200 MB/s | **2 GB/s** |
| Connections, a fifth of the provers | 85 kB | 0.3 GB | 3.4 GB | 34 GB |
| The market's snapshot | | 10 MB | 0.1 GB | 1 GB |
| History in 30 days | 0.21 MB a batch | 1.8 TB | 18 TB | **180 TB** |

The 12 and 17 µs carry the measured curve on, by 1.5 µs for each doubling. The 0.52 ms is for a full
log: at 1× groups are small, and a node spends three times that. More coordinators help with almost
none of this, since a majority stores every byte and every node applies every command. Without [workers](../docs/data-plane.md), bytes give out first,
then checks, and the market last.

#### Erasure-coded proofs

A gateway would cut a proof into *n* fragments, any *k* of which rebuild it, and give each node one.
To survive *f* losses after an acknowledgement, *k + f* must have been synced. To acknowledge while
*f* nodes are down, *k + f ≤ n − f*. So *k = n − 2f*, and **five nodes that tolerate two failures
gain nothing**: *k* is 1. Storage has to leave the coordinators first.

| storage nodes, failures | *k* | bytes stored for each byte | each node at 10× | at 100× |
|---|---|---|---|---|
| 5, 2 (today) | 1 | 5 | 1,280 MB/s | 12,800 MB/s |
| 10, 2 | 6 | 1.67 | 213 MB/s | 2,130 MB/s |
| 20, 3 | 14 | 1.43 | 91 MB/s | 910 MB/s |
| five groups of 20, chosen by digest | 14 | 1.43 | 18 MB/s | 182 MB/s |

The price: a fragment cannot be checked as a proof, so the delivery must name a Merkle root of the
fragments, and each checker must encode the proof again to see that they agree. A merge's prover
reads from *k* nodes and not one, and repairing one fragment reads *k*. Batch data is better cut by
leaf, since each prover wants one leaf in 256.

#### Checkers apart from coordinators

A verdict is a pure function of what it signs, so a checker needs no log, no market and no disk: only
the task, the bytes and a key. The market would hold a roster of checkers, and ask for three matching
verdicts from five that the lease picks, beside the storage nodes' receipts. The digest must not
pick them, or a prover could try proofs until it liked its checkers.

| | checks a second | cores, at 75% load | machines of 32 cores | each takes in |
|---|---|---|---|---|
| 10× | 15,300 | 204 | 7 | 550 MB/s |
| 100× | 153,000 | 2,040 | 64 | 600 MB/s |

Coordinators then see 3 + 17 signers for a group of up to 128 proofs, and never a proof. If groups
average 50, that is 0.03 ms a job. The trust is what changes. Today no one node can accept a forgery.
That would still hold, but with three dishonest checkers in 64, one panel in 4,200 is theirs. So
checkers need stake, and a merge's prover a way to challenge a child.

#### Several markets, one ledger

At 10× one market still fits: 41% of a thread, and 9 cores beside it. It is a poor fit, though. The
copy for a snapshot grows with the market, and so does a restart. At 100× it does not fit at all.

No command touches two rollups, so rollups can be dealt among markets, each a Raft group like
today's. Twenty markets of 5× make 100×: 8,500 jobs a second and 100,000 provers each. That is
near the benchmark's rate, but only the market alone has had so many provers. It makes 100 coordinators, with 9 TB of history a month each.

Only money is shared. A prover's stake and an operator's float would be *lent* to one market at a
time, which then bonds, pays and slashes by itself, and settles with the ledger in sums. Each loan or
return is a numbered message with a majority's signatures, applied once, as orders are now. If two
million provers each move or settle once an hour, the ledger applies 560 commands a second, a sixth
of what one market does at 1×. While the ledger is down, markets go on proving.

The price is capacity that idles in one market while another is short. A loan comes back only after
the unbonding delay of two minutes, so each market needs its own headroom for bursts shorter than that.

At 10× and beyond, history also has to leave the coordinators' own disks. Chapters and final proofs
never change and are the same on every node, so old ones can go to an object store under a digest
that the coordinators keep: one coded copy, in place of five.

## Single jobs in release 0.3.0

Three rounds of the same sizes with no spans, in turn with release 0.1.0 (`5f755797`). Every final proof was valid. **The host was busy,** most of all in the first round, so compare runs of the same round.

| proofs | build | jobs/s | p99 acknowledgement, ms | coordinators' CPU for a job, ms |
|---|---|---|---|---|
| tiny | 0.1.0 | 3,777, 4,261, 5,923 | 314, 279, 212 | 3.5, 3.4, 3.0 |
| | `fb6fc130` | **3,634, 4,482, 6,016** | 368, 289, 223 | 3.6, 3.2, 2.9 |
| 250 kB | 0.1.0 | 685, 947, 881 | 1,866, 1,199, 1,684 | 19, 14, 14 |
| | `fb6fc130` | **659, 1,193, 1,242** | 1,485, 998, 1,082 | 16, 12, 12 |
| 1.3 MB | 0.1.0, second round only | 27 | 10,121 | 577 |
| | `fb6fc130` | **232, 235, 228** | 5,540, 1,454, 1,165 | 48, 44, 46 |

About 3.1 bytes are written for each byte of a long proof. [On a quiet host](data-plane-speed.md#with-the-new-governor), single runs of `49d2493b` won 1,794 jobs/s at 250 kB, against 654 for release 0.1.0, and 297 at 1.3 MB.
