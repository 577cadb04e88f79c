# Big proofs: a majority checks, everyone stores, and dead proofs are punched out

## The misses

1. **`real-bytes.toml` met its `[expect]` in one run of two, and the miss is the later code.** Both
   had every batch on time and broke no promise. The second missed `stretch_p99`, at 2.55 against 2.
2. **`coppice bench --proof-bytes 250000` reaches 7 to 11% of the disk's figure, not 70%.**
3. **The scenario does not fit on a disk of 8 GiB.** Use levels off at 6.7 GiB, but is near 10 in the
   first three minutes, and reaches 13.5 on a node that restarts. We ran it with 24 GiB free.

## `real-bytes.toml` on separate machines

Five coordinators and four machines for the provers, each a VM with 8 AMD EPYC vCPUs and 32 GiB.
Their traffic went through tunnels that use the VMs' own CPU: about 1.3 cores of each coordinator
went on that and on whatever else is outside our process. A check was 96,797 hashes, which is 10 ms at
the best of an idle machine. Follow [the guide](../docs/drills.md), with `retention = "15s"` in each `node.toml`:

```sh
coppice drill prepare scenarios/real-bytes.toml --hosts ash,elm,fir,oak,yew --shares 4 --out plan
# Start the nodes and shares. After four minutes, kill -9 a follower for 20 s.
coppice drill check *.history --faults faults.txt --clock-error 50ms
```

Traffic is from `/proc/net/dev`, and disk use is the blocks of `data/blobs`, both read every 5 s.

| | `4a4c517` | its three commits, on `f854b92` |
|---|---|---|
| follower killed at | 232 s | 242 s |
| on time, refused | 480 of 480, 0 | 480 of 480, 0 |
| stretch at p99 (limit 2) | **2.55** | 1.24 |
| batch time: median, worst | 56.5 s, 117.5 s | 48.9 s, 55.7 s |
| extra work (limit 10%) | 4.7% | 5.2% |
| writes paused by the kill | 0.14 s | 0.28 s |
| the leader: GB in, out | 75.4, 84.4 | 65.1, 69.1 |
| followers: GB in, out | 75.2–75.8, 68.9–77.9 | 64.9–65.4, 62.5–77.2 |
| cores busy, of 8 | 6.7–7.1 | 6.0–6.7 |
| most memory | 2,053 MiB | 1,268 MiB |
| most disk: the others, the restarted node | 9.6, 13.2 GiB | 9.8, 13.5 GiB |

**Nothing funnels through the leader.** It takes in what everyone does. One machine sent the most in
both runs, and it led in only one of them.

**The miss.** Until the kill, the two runs look alike. Afterwards the later one never settled: every
30 to 50 s, CPU rose to 8 cores and intake to 170–310 MB a second (135 is the load), and then fell to 5
cores and 100 MB. We read that as resends adding to a backlog until offers pause, and the pause building
the next burst. Two runs cannot tell chance from a regression. What came between them includes a spare
connection for busy clients (`4d5a0c3`) and another allocator (`bb5fc3b`). Neither run has `aa36e7a`.
The next things to try are to send a resend's digest before its bytes, and to slow offers by degrees
where they now stop.

## Who checks

At first every coordinator checked every proof. A run of 75 s saturated four of the five, and rose and
fell around 400 proofs a second for a load of 510. We had reckoned on 5.1 cores of checks, and had not
allowed for 2.5 cores of network and storage, or for checks being slower on a busy machine.

- *Skip a queued check once the log has the proof.* Not enough by reasoning, so never run alone: equal
  queues check the same proofs at the same moment, and capacity stays that of the third-fastest node.
- *Let the digest pick three checkers.* Not built. With a node down, three proofs in five would wait.
- *Let the gateway pick, for each group, the majority with the fewest groups in hand.* Chosen, together
  with the first. The rest store the bytes, and check only what the log lacks 500 ms later.

A verdict still means that its signer checked and synced, and the log still needs a majority of them.
A node stands by only while it is busy with checks of 2 ms or more, so cheap or rare proofs never wait.
A spared check counts as free in the rate to which offers are paced. Before the kill, both runs took in a
steady 135 MB a second, so pacing did not hold back a load that fits. Checks were half of a node's CPU.
**A gap:** simulated checks take no time, so no simulation ever stands by. Only unit tests of the choice,
and these two runs, cover it.

## What stays on disk

A blob stayed for a verdict's lifetime even once its batch was final. Now what keeps it is the
*holding* of the request that brought it. That ends when the verdicts expire, or when the log accepts
the request, after which they can change nothing. Two requests for the same bytes each hold them.

We expected that to be the whole fix. But a leaf has to stay for some 55 s and a root for 15, and a
segment goes only with its last blob. So the sweep also punches out each dead blob of 32 KiB or more, in
whole blocks, and leaves its header. The level of 6.7 GiB is about what must be kept: 50 s of intake.

We did not find the cause of the early hump. Our guess is that batches close later until the market has
learnt how long jobs take. The restart's peak is by design: a node keeps all that it finds for a minute
after it has caught up. Verdicts die with their boot, so the retention alone would be enough, but by our
estimate that still peaks above 11 GiB. **Allow twice the level.**

## The benchmark

With `--proof-bytes`, five plain writers append and sync 8 MiB at a time, before the run and after it, and
the better figure gives `disk_mb_per_s`, `disk_jobs_per_s` and `disk_share`. **The run needs 45 GB free,
and more on a fast disk**, since even the shortest finishes 64 batches on five nodes.

Single runs at `4a4c517`, on an otherwise idle VM with 32 AMD EPYC vCPUs:

| `coppice bench --proof-bytes 250000` | jobs/s | ack p50, p99 | CPU a job | the disk alone | share |
|---|---|---|---|---|---|
| on one VM | 111 | 1.6, 4.3 s | 88 ms | 2,069 MB/s | 7% |
| on another | 297 | 0.5, 5.1 s | 33 ms | 3,408 MB/s | 11% |
| there, `TMPDIR=/dev/shm`, `--seconds 6` | 602 | 0.5, 0.9 s | 36 ms | 11,567 MB/s | 7% |

The baseline (`3d69505`) had not finished after 140 s on the second VM, where this took 96 s.

**The measurement sees this disk's burst.** It writes 5 GiB. Five `dd bs=8M oflag=dsync` on the second
VM wrote 13 GiB in the first 8 s, and a steady 470 MB a second from then on, which allows 375 jobs a
second. The 297 is 79% of that, but the benchmark had the burst too, so we do not claim it. The
measurement should write as much as the run does.

**The disk is not the only limit.** With none in the way, 602 jobs a second took 28 of the 32 cores. The
largest items in the profiles were copying and fresh pages, ahead of hashing and TLS. A proof is copied
into a parcel, again for each peer, and again when it is decoded. We have not counted the resends and
races among those 36 ms. A resend that comes before the first copy is synced is also written twice.
