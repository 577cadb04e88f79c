# 20,000 provers on five machines

**Problem.** `scale.toml` had only been simulated. On five coordinators of 8 cores it must meet its
`[expect]` in real time, with each coordinator under 2 GB and status reads under 100 ms at p99. No
batch may be late when a third of the fleet drops off and returns, or when a wiped node rejoins.

**Hardware.** Eleven virtual machines, each with 8 AMD EPYC cores and 32 GB: five coordinators, and
six for the provers and rollups. Their traffic goes through tunnels that use their own cores, a
round trip takes 2 to 3 ms, and an fsync under 1. Such machines can differ in speed by a factor of
2. The scenario's 30 ms lies between clients and coordinators only. Every setting is the default.

```sh
coppice drill prepare scenarios/scale.toml --hosts ash,elm,fir,oak,yew --shares 6 --out plan
COPPICE_PASSWORD=coppice coppice node --config plan/node-K/node.toml    # on each coordinator
coppice drill share plan K --out K.history --provers-per-process 100    # on each of the others
coppice drill check *.history --faults faults.txt --clock-error 20ms    # clocks were up to 26 ms apart
time coppice batch status hot-1/0 --rpc-url "$URLS"                     # ten times a second
```

The leader gets `kill -9` at 5 min, and is started again a minute later. A third of the fleet drops
off by `kill -STOP` of every prover process on two machines, and returns 45 s later by `kill -CONT`,
when the coordinators have closed its connections. A wipe is `kill -9`, `rm -r` of the data, and a
start 2 s later. Memory is `VmHWM`. A status read is timed as a whole command, with the start of the
process and its TLS handshake (about 14 ms when idle), but without the scenario's 30 ms.

## The latest runs

`b6b5f5c` met `[expect]` in one run as written: 2,003 of 2,003 on time, a p99 of 43.7 s, a stretch of 1.04 at 5.3%,
and 1,054 to 1,186 MiB a node. The leader's death paused writes for 1.16 s. Of 5,400 status reads of a final batch,
none failed: 36 ms at p50, 75 at p99 and 1,145 at worst.

Before that, one run each, of `d9f1697`. The second is the first with two more faults. The first was ended at
8 m 40 s to save machine time, so **it was not judged**.

| | as written | with a cut and a wipe too |
|---|---|---|
| `[expect]` and every promise | not judged; none refused | hold |
| batches on time, none refused | | 2,003 of 2,003 |
| seal to final, p99 and worst | | 55.7, 62.7 s |
| stretch at p99, and extra work | | 1.33, 5.7% |
| writes paused by the leader's death, the cut, the wipe | | 1.12, 0.07, 0.07 s |
| wiped node in service, and whole | | 3, 20 s |
| memory of the largest coordinator | 1,248 MiB | 1,236 MiB |
| status of a final batch: p50, p99, worst | 40, **127**, 1,156 ms | 37, 69, 1,072 ms |
| status of an open batch | 42, **110**, 1,160 ms | 43, 79, 1,022 ms |
| most cores that a hypervisor took from a coordinator, on average | 2.6 | 1.3 |

## What still falls short

- **Status reads miss 100 ms when the leader is short of CPU.** In the first run an open batch's p99
  was 81 ms for seven minutes, the leader's death included. Then the hypervisor began to take 1.2 to
  2.2 of the new leader's cores, and in the next minute 7% of those reads took over 100. Every read asks the
  leader, so a copy to another coordinator does not help. A follower that lost 2.6 cores throughout
  did no such harm.
- **A restarted node needs more disk**: 3.0 to 4.0 GB for a minute or so, against 2.0. It keeps what
  it finds until it knows what is needed. This was not measured again.

## Where a status read's time goes

On `1cc2bd1` an open batch's median was 58 to 70 ms, where it had been 26. I suspected claims that
linger in the log, smaller pools, and the market's lock. So I timed each stage on the coordinators,
for 20 s of this scenario, with timers that were not kept. The code had [the shorter waits for the
lock](market-lock.md) already. In milliseconds, p50 / p99:

| | three followers | the leader | a follower that lost 3 cores to its hypervisor |
|---|---|---|---|
| the whole barrier | 13 to 14 / 35 to 40 | 9 / 30 | 38 / 201 |
| asking the leader, who asks a majority | 9 to 10 / 24 to 26 | 5 / 16 | 17 / 95 |
| applying the log up to its answer | 0 / 4 to 6 | 0 / 8 | 5 / 77 |
| making the view | 0.1 / 1 | 0.1 / 1 | 0.2 / 6 |

The log is not what a read waits for. Whole commands took 32 / 73 ms in that run, in two humps: one
at 25, and one at 65, which fits a copy sent after 35 ms from the starved node to another. That
suggests the machines were the cause, but I did not run `1cc2bd1` again, so the lock is not cleared.

The copy now leaves after 10 ms (`e678a89`). **That gained little.** Run in turn for two minutes, 600
reads each and partly under the starved leader, the old client gave 45, 87 and 146 ms at p50, p90 and
p99, and the new one 40, 79 and 165. It costs nearly every such command a second handshake.

**A bug that only 20,000 accounts showed.** For half an hour each entry of the log added up every
account, under the market's lock, only to learn the next serial. Two runs fell behind, and in each a
follower left service and did not return. I stopped them unjudged and fixed it (`e062d5e`). Only this
drill would catch it again.

## Earlier results

The code of `1cc2bd1`, just before it was rebased, on machines whose hypervisors took up to 1.6 cores.
A closed batch was then answered without asking the leader. That was undone, because a node that was
cut off answered too.

| | as written | with a cut and a wipe too |
|---|---|---|
| `[expect]` and every promise | hold | hold |
| batches on time, none refused | 2,003 of 2,003 | 2,003 of 2,003 |
| seal to final, p99 and worst | 44.3, 46.9 s | 60.3, 66.2 s |
| stretch at p99, and extra work | 1.06, 5.3% | 1.44, 5.9% |
| writes paused by the leader's death, the cut, the wipe | 1.26 s | 1.52, 0.22, 0.34 s |
| wiped node in service, and whole | | 5, 25 s |
| memory of the largest coordinator | 1,247 MiB | 1,440 MiB |
| status of a final batch: p50, p99, worst | 40, 95, 556 ms | 34, **109**, 1,708 ms |
| status of an open batch, in about the second half | 58, **116**, 228 ms | 70, **168**, 1,128 ms |

None of the following has `aa36e7a`, which changes when an expired lease is slashed.

| | as written | with a cut and a wipe | the same, earlier |
|---|---|---|---|
| commit | `4a4c517` | `4a4c517` | `f854b92` with this page's changes (the last on restarted nodes only) and timing logs |
| sealing | 10 min | 7 min | 10 min |
| `[expect]` and every promise | hold | hold | hold |
| batches on time, none refused | 2,003 of 2,003 | 1,403 of 1,403 | 2,003 of 2,003 |
| seal to final, p99 and worst | 43.5, 46.1 s | 59.1, 65.5 s | 59.6, 65.3 s |
| stretch at p99 (at most 1.7) | 1.04 | 1.41 | 1.42 |
| extra work (at most 10%) | 5.2% | 5.8% | 5.6% |
| writes paused by the leader's death | 1.24 s | 1.11 s | 1.16 s |
| and by the cut, and by the wipe | | 0.08, 0.06 s | 0.60, 0.05 s |
| wiped node in service, and whole | | 9, 27 s | 4, 29 s |
| memory of the largest coordinator | 1,134 MiB | 1,162 MiB | 1,182 MiB |
| status of a final batch: p50, p99, worst | 22, 79, 1,330 ms | 32, **181**, 1,258 ms | 22, 76, 1,291 ms |
| status of an open batch | 26, 70, 1,027 ms | | |

At 1,700 jobs a second a coordinator uses 2.1 to 3.2 cores, and its machine 4 to 5.4. It held at
most 6,537 files.

## Memory: 2.2 GB, of which 0.7 was in use

A first run of 100 s made every batch final. But at `7277a75` memory passed 2 GB in three minutes.
I suspected the connections' buffers. One run gave each coordinator another allocator, through
`LD_PRELOAD`, and one of them a heap profile.

| allocator | peak after 2 min | after 6 min |
|---|---|---|
| glibc | 1,859 MiB | 2,189, though restarted meanwhile |
| glibc, `MALLOC_ARENA_MAX=4` | 1,061 | 1,145 at 5 min |
| jemalloc 5.3 | 1,019 | 1,275 |
| mimalloc 2.0 | 1,327 | 2,001 |
| **mimalloc 3, and a bound on threads** (a later run) | about 950 | 1,135 |

Only 679 MiB was live, half of it for connections. The process had 300 to 500 threads, since each
read of the disk that finds no idle thread starts one, and a batch's 256 provers ask for their
inputs together. Each thread's heap then keeps what was freed. With 16 such threads to a runtime
there are 77 in all. jemalloc needs more than a C compiler to build, and capping glibc's arenas needs
`unsafe` or the operator's help. I did not measure the bound without the new allocator.

## Status reads: 520 ms at p99

The worst reads clustered at 520 ms, which is a client's hedge after 500: one coordinator at a time
was far behind in applying the log, and a linearizable read waits for that. The leader of that run,
slowed further by its heap profile, even left service every 30 s and shed its provers. Three changes
followed. The first two were measured together, and gave 85 ms.

1. Raft got threads of its own, and the workers stopped spinning: see `overload.md`.
2. The market is copied under its lock for each checkpoint and snapshot. Copies now share batches and
   provers until they change. In the first four minutes afterwards, no entry was logged as taking
   over 15 ms for a copy. I had not timed it before.
3. openraft merges entries for the state machine only once 1,024 are waiting, and 680 came each
   second. So a short backlog was worked off an entry at a time, each with its own trip to the
   workers. Up to 4 kB is now recovered in place. This rests on reading openraft's source: no gain
   shows in the p99, which was 76 ms with it on two nodes for part of a run, and 79 with it on all.

## Wrong guesses

- *20,000 provers staking and connecting at once.* It is over in about 10 s, in one term, though status
  reads took up to 1.9 s meanwhile at `7277a75`.
- *Second opinions on ended leases.* They make about 300 handshakes a second on each node. That is
  affordable, so the daemon's protection stays as it is.
- *Retransmissions*, about one for each connection. They are the kernel's probes for a lost tail,
  and nearly all were answered as duplicates.
- *Retention.* The default of 30 s levels off at 2 GB.
