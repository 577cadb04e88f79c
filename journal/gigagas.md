# `gigagas.toml` on separate machines

**The question.** The scenario needs 1.2 GB/s and 70 cores of checks, which one machine of 32 cores cannot give. It passes in `sim`, which models no disk and no TCP.
Do five coordinators with six workers each keep every batch on time while a region is lost? What gives out first?
A rehearsal at a sixth of the load, with one worker for each coordinator, comes first: each worker then has its full load.

**Method.** Each coordinator and its workers were one site, and the provers were a sixth. Real round trips of 60 ms between sites replaced the scenario's `[network]`.
Coordinators and workers had 8 cores each, and the settings of `deploy/sysctl/`. The machines talk through tunnels that use their cores, and their hosts had other tenants.
At 180 s, the leader's site and one other got `kill -9` for a minute, and 30% of the provers' processes were stopped. Provers slept, but proofs and witnesses had their full size, and checks burnt their CPU time.
Each row is one run. The second and third were ended early, and not checked.

| run | before the fault | during it | after it |
|---|---|---|---|
| A sixth of the load | on time, but a quarter of all bytes [crossed coordinators](bugs/lost-hedge-leaves-the-worker.md) | on time | 251 of 251 on time; `giant` had a p99 of 75 s |
| Full, with that fixed | `giant` late: its operator's machine lost half its CPU to the host, and sent 165 MB/s of 256 | | |
| Full, with a better machine for that operator | 950 jobs/s, but 12 batches of `giant` late | **10 to 50 jobs/s** | **about 100 jobs/s, a minute later** |
| Full, with the three changes below | 950 jobs/s, and `giant` had 60 s to spare | 500 to 570 jobs/s | 1,100 jobs/s; **2,597 of 2,597 on time** |

The last run met `[expect]` and broke no promise. It won 331,909 jobs, for 1.8% extra work, and writes paused for 0.64 s. The worst batch of `giant` took 80.5 s of its 90.

## What was wrong

The three changes were made together, since each run costs 50 core-hours. So no gain is known by itself.

- **A rollup's batches shared the operator's line.** Each kept its own width, and the first had started at one. Later batches took the line, and then waited for the first to be final.
  The simulator sends in order, so it had not shown this. The SDK now does the same (`client/upload_line.rs`).
- **Every second try crossed a coordinator.** A prover had a road to one worker. A hedge, a failover or a busy worker sent its bytes to a coordinator's own port.
  That line has a sixth of the workers' capacity, and every worker's questions use it. In the collapse a coordinator took in 280 MB/s, while its workers used 2 cores of 8.
  Every answer was then slow, so every call was hedged, and provers sent twice their usual bytes. Now a prover keeps a fallback road at each coordinator, and a busy worker keeps its road.
- **Long calls were copied after a second, however long such calls took.** They now wait for three times their usual time, up to the 5 s that a coordinator's word could already cause.

*A wrong guess.* After the rehearsal we made provers slower to leave their worker, and thought that enough. It reduced the traffic of calm times only.
The rehearsal could not collapse, because with one worker a coordinator's line is as wide as its workers'.

*Not chosen.* Roads that open on demand would save connections, but the first calls after a failure, which are the many, would wait or cross a coordinator.
A coordinator that refuses long calls when its line is full has already received most of their bytes.

## What gives out next

| before the fault | cores in use | MB/s each way | disk at the peak |
|---|---|---|---|
| A worker | 4.9 to 6.9 of 8, and up to 7.3 after the fault | 100 to 220, and up to 345 after it | 16 GB |
| A coordinator | 3.5 of 8 | mostly 10 to 80 | 1 GB |
| A machine of provers | under 2 of 6 | 60 to 115 | |
| The machine of `giant`'s operator | 1.6 of 8 | 300 out | |

So the workers' CPU gives out, and not the provers' machines: with 18 workers the network did three fifths of the load. A longer fault would make batches late.
One coordinator whose host was short of CPU took in 240 MB/s for a while. We did not find out whose bytes those were.
