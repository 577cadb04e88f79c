# Big proofs: a majority checks, everyone stores, and dead proofs are punched out

## Where it stands

1. **`real-bytes.toml` met its `[expect]` in all three runs as written since [its jam](standby-jam.md) was cured**,
   with a stretch of 1.21 to 1.36 against 2 and under 8 GiB of blobs a node. Nodes of 8 cores have little
   to spare: with checks of 12 ms instead of 10, it missed with 2.31.
2. **`coppice bench --proof-bytes 250000` reaches 42 to 65% of what the disk allows, not 70%.** A variant on
   another machine reached 27 to 39%.

## `real-bytes.toml` on separate machines

Five coordinators and four machines for the provers, each a VM with 8 AMD EPYC vCPUs and 32 GiB.
Their traffic went through tunnels that use the VMs' own CPU, about 0.7 of a core on each coordinator.
Follow [the guide](../docs/testing.md#drills), with `retention = "15s"` in each `node.toml`:

```sh
coppice drill prepare scenarios/real-bytes.toml --hosts ash,elm,fir,oak,yew --shares 4 --out plan
# Start the nodes and shares. After four minutes, kill -9 a follower for 20 s.
coppice drill check *.history --faults faults.txt --clock-error 50ms
```

`prepare` sizes a check by the machine that it runs on, and these differ by a third. For the rows marked
10 ms we gave it the figure of the median coordinator. The others use the 96,797 hashes of our first runs,
which were 10 ms there. Here is every run, in order. A letter is one set of machines, and † a kill at
2 minutes. Each that was judged had every batch on time, at most 6.2% extra work, and no broken promise.

| code | set | a check | stretch, p99 | cores busy | most blobs, GiB: others, restarted |
|---|---|---|---|---|---|
| before `4a4c517` | A | 10 ms | 1.24 | 6.0–6.7 | 9.8, 13.5 |
| `4a4c517` | A | 10 ms | **2.55** | 6.7–7.1 | 9.6, 13.2 |
| `a0a5d6a` † | B | 13 ms | **4.87** | 5.4–7.9 | 11.1, 17.9 |
| a longer standby, 4 minutes † | B | 13 ms | **2.30** | 5.7–7.9 | 9.3, 16.5 |
| as `4ccfa5a` | B | 13 ms | **2.97** | 4.9–7.9 | 8.3, 8.0 |
| as `423a583` | C | 12 ms | **stopped, far behind** | 6.3–7.7 | 10.6 |
| as `423a583` | B | 10 ms | 1.22 | 5.7–6.4 | 7.0, 6.7 |
| `314417d` | C | 10 ms | 1.46 | 6.0–6.8 | 7.6, 7.6 |
| `fdaf5d1` with `55f5aa2` | C | 10 ms | **2.81** | 6.3–7.0 | 13.5, 13.9 |
| the same | B | 13 ms | **2.66** | 6.4–6.9 | 12.2, 11.8 |
| `1cc2bd1` | D | 10 ms | **stopped, jammed at 40 wins a second** | 4–6 once jammed | 6.9, 6.8 |
| `d002a5d` without abridging anew | D | 10 ms | **2.64** | 6.4–7.0 | 10.8, 10.8 |
| as `dd21050` | D | 10 ms | 1.23 | 6.0–6.8 | 6.9, 7.0 |
| `dd21050` | D | 10 ms | 1.36 | 6.2–6.8 | 7.4, 7.6 |
| `d9f1697` | D | 12 ms | **2.31** | 6.6–7.2 | 10.0, 9.7 |
| `b6b5f5c` | E | 10 ms, sized on one coordinator | 1.21 | 5.6–6.4 | 6.6, not read |

[The swings](swings.md) tells what was wrong at first, and [the jam](standby-jam.md) what was wrong from `423a583` on.
Runs could pass with that fault in them. In the two passes after its cure the longest wait for a check was 0.5 and 2.1 s,
the most memory 842 and 1,381 MiB, and the kill paused writes for 0.11 and 0.14 s. No node warned of an overload.
Checks are over half of the CPU, and with a node down the other four must do a quarter more each.
The hosts of set D were busier in its first two runs than in the next two.

The last run was to find the margin. It did not jam: links carried 135 to 160 MB a second throughout. But checks
queued for up to 7.7 s, and five nodes could do hardly more than the load, so what the kill left behind was never
worked off. Wins swung between 460 and 580 a second every 40 s. That swing is not cured.

**Nothing funnels through the leader.** By `/proc/net/dev`, the nodes that stayed up sent 68 to 77 GB each in the
two early passes. The first in the genesis file sent the most in both, and it led in only one. In set D:

| stretch | the leader sent, GB | the other three that stayed up | the restarted node |
|---|---|---|---|
| 2.64 | 74.5 | 73.8–79.5 | 68.6 |
| 1.23 | 68.7 | 68.8–75.1 | 61.7 |
| 1.36 | 77.6, as the first in the file | 68.5–70.0 | 60.8 |
| 2.31 | 71.9 | 70.6–75.7 | 63.5 |

## Who checks

At first every coordinator checked every proof. A run of 75 s saturated four of the five, and rose and
fell around 400 proofs a second for a load of 510. We had reckoned on 5.1 cores of checks, and had not
allowed for 2.5 cores of network and storage, or for checks being slower on a busy machine.

- *Skip a queued check once the log has the proof.* Not enough by reasoning, so never run alone: equal
  queues check the same proofs at the same moment, and capacity stays that of the third-fastest node.
- *Let the digest pick three checkers.* Not built. With a node down, three proofs in five would wait.
- *Let the gateway pick, for each group, the majority with the fewest groups in hand.* Chosen, together
  with the first. The rest store the bytes, and check only what the log lacks 500 ms later,
  or longer when every proof is slow.

A verdict still means that its signer checked and synced, and the log still needs a majority of them.
A node stands by only while it is busy with checks of 2 ms or more, so cheap or rare proofs never wait.
A spared check counts as free in the rate to which offers are paced.

## What stays on disk

A blob stayed for a verdict's lifetime even once its batch was final. Now what keeps it is the
*holding* of the request that brought it. That ends when the verdicts expire, or when the log accepts
the request, after which they can change nothing. Two requests for the same bytes each hold them.

We expected that to be the whole fix. But a leaf has to stay for some 55 s and a root for 15, and a
segment goes only with its last blob. So the sweep also punches out each dead blob of 32 KiB or more, in
whole blocks, and leaves its header. The level of 6.7 GiB is about what must be kept: 50 s of intake.

That left two peaks, and `5577be5` removed both.

- **An early hump of 10 GiB.** A batch kept every proof until its last lease had ended, and nearly every
  batch has a staller, whose expiry is generous until the market has learnt how long jobs take. A lease
  that outlasts finality now keeps only its own inputs.
- **Twice the level after a restart.** A node kept all that it found for a verdict's lifetime. But verdicts
  die with their boot, and it prunes nothing until the log knows of the new one. Retention also began
  again, and now counts from finality: a replayed entry gives that time, and a snapshot's is no earlier.
  A test demanded the old minute. It now demands that nothing goes while the node is out of service,
  for ten times as long, and that what the log took meanwhile stays.

Pruning a child once its parent is proved would halve the level, but the stand-in's final proof needs them all.

## What a byte costs

| cost | what was done |
|---|---|
| Fresh pages for the page cache, 5.7% of a machine and the largest item after checks | Older segments are dropped from it, so pages are reused |
| gRPC copied a group for each peer, and it was copied again to be decoded | A message is a plain HTTP/2 body, and proofs are slices of it |
| TLS read the peers' sockets 4 kB at a time | A buffer of 128 KiB beneath it |
| A resend went to everybody again, and could be written twice | It goes by name, and the writer drops copies |

They were measured only together. In `perf record -a` under `real-bytes.toml`, the threads that vet and
store went from 12.8% of a machine to 7.3%. Direct I/O would save one more copy, but needs aligned records
and a cache of our own for merges. It was not built.

## The benchmark

With `--proof-bytes`, five plain writers append and sync 8 MiB at a time. They used to write 5 GiB, and so
saw only a burst: one disk took 13 GiB in 8 s, and 470 MB a second from then on. Now they spend 10 s using
that up. Then they get the coordinators' warm-up and duration, and keep as much on disk as open batches do.
They do so before the run and after it, and the better turn counts. The burst is reported beside it, and so
is what the coordinators really wrote, since a node that fell behind could otherwise flatter the result.

The run needed 45 GB. With such proofs it now opens 16 batches and not 64, and retains nothing. It refuses
to start without 11 GB and 0.6 GB for each core, and took 12 GB on 8 cores and 22 to 27 GB on 32.

| otherwise idle VMs, AMD EPYC | jobs/s | ack p99 | CPU a job | the disk, MB/s | share | of its burst |
|---|---|---|---|---|---|---|
| `4a4c517`, 32 cores, two machines | 111, 297 | 4.3, 5.1 s | 88, 33 ms | not measured | | 7, 11% |
| `fdaf5d1`, 32 cores | 709, 813, 913 | 1.4, 1.1, 2.0 s | 16, 16, 14 ms | 2,087, 2,054, 1,754 | **42, 49, 65%** | 71, 53, 63% |
| `44f61a1`, with more cache, another of 32 cores | 428, 616, 495 | 3.9, 3.2, 2.9 s | 29, 17, 19 ms | 1,964, 1,999, 2,011 | **27, 39, 31%** | 47, 37, 31% |
| `314417d`, 8 cores, three machines | 355, 308, 309 | 1.6, 2.6, 2.9 s | 14, 18, 17 ms | 1,796, 1,186, 1,325 | 25, 32, 29% | 42, 38, 38% |

**We expected the honest measure to do most of the work, and it did none.** These disks had no burst to
speak of, and kept up 2 GB a second. What rose is the system, from 297 jobs a second at best, and at half the CPU.

**What is in the way.** At 70% the machine would do 1,150 jobs a second, on 23 of its 32 cores, and it had
17 to 32% idle and as much waiting for the disk. A tenth of it draws and checks the stand-in's padding, and
the coordinators write a tenth more than the winning proofs.

They also read nearly every proof back, with only 512 MiB a node left in the page cache. Leaving 2 GiB
(`55f5aa2`) ended the reads, but every run was slower, so we went back. That was on another machine, so it
proves little. There, writes began at 1,050 to 1,420 MB a second and fell to 500 about when pruning starts.
Either punching holes holds up syncs, or that disk is slow for blocks that the plain writers never reach.
Timing a run without the holes is the next thing to try.
