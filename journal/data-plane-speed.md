# Long proofs were held back by the governor, by holes and by fresh pages

## The problem

With a majority's copies, `coppice bench` on 32 cores won 586 to 712 jobs a second at 250 kB, and 156 to 241 at 1.3 MB.
The p99 was near 3 s, and the coordinators used only a third of the cores.

## The roofline

| resource | each job takes | at 250 kB | at 1.3 MB |
|---|---|---|---|
| A disk of 1.1 to 2.0 GB/s, which the five nodes share | three writes | 1,470 to 2,670 jobs/s | 280 to 510 |
| 32 cores | 3.5 ms as for a tiny proof, and 14 ms for each MB | 4,500 | 1,470 |

A job's bytes cross TLS 4.4 times: an upload, two pushes, 0.4 pulls and a download. The 14 ms are their copies, ciphers and hashes in a profile, the provers' included.
So the disk is the limit, and **our first guess, copies and hashing passes, was wrong:** all of `memmove` was under 5% of the profile.

## The disk alone

Five writers each appended and synced 384 MB, beside a log that synced 3 kB. The machine was busy, and its ext4 discards what it frees. Two rounds, in turn.

| writers | MB/s | CPU, ms for each MB | the log's median sync |
|---|---|---|---|
| Page cache, 2 MiB a sync | 579, 381 | 5.3 | 5 ms |
| **The same, dropping the pages after each sync** | 1,104, 1,209 | 0.57 | 7 ms |
| The same, 8 MiB a sync | 1,261, 1,303 | 0.67 | 15 to 25 ms |
| Direct, 2 MiB | 805, 1,201 | 0.34 | 7 to 11 ms |
| Direct, into allocated files | 863, 1,061 | 0.32 | 9 to 10 ms |

The first row overstates our old cost, since the store began to drop pages after 512 MiB. Direct writes were no faster, so they were not built.

To free those 2 GB took 0.4 to 0.8 s by removing the files. **With a hole punched for each 250 kB first, it took 14 and 21 s.** The store did that in every sweep.

## What was changed

| change | why | its gain by itself |
|---|---|---|
| The governor trusts the rate of quick jobs (`strain/turnover.rs`) | It took its first capacity from a mean over 4 s, of a burst that was 1 s old, and then grew by 2% of its usual pace. 768 first offers make 192 a second, which is what we had measured at 1.3 MB | Only in a model, where the node is full again within 6 s |
| Holes wait for their segment (`blobs/holes.rs`) | See above | A factor of 20 to 30 in the time to free space |
| Long blobs leave the page cache, and 192 MiB stay in the process | See above | The first two rows |
| A sync covers 4 MiB at most | A group was the whole queue, and the log waited behind it | The third row shows the trend |
| The first 384 bytes of each long blob stay in memory | The stand-in's final proof cost three small reads a job | Not measured apart |
| A hedge asks before it sends (`gateway/resend.rs`) | A copy that came before all three receipts were logged went to another majority | Not measured apart |
| Offers follow a saturated disk (`blobs/load.rs`) | With the log no longer behind the blobs, nothing else would show that queue | See below |
| Widening waits 0.15 s plus three usual times, and not 0.5 s plus two | A frozen member | Under 0.25 s in simulated time, from over 0.5 |
| Clients read their sockets 64 KiB at a time, and a pulled blob is not copied to be decoded | TLS asks for 4 kB | Not measured apart |

The disk's limit does not go through the governor. Commit `21b9819` tried that, and settled on half of what the disk allows.

## Numbers

On 32 quiet cores, in turn with 0.1.0. The plain writers reached 1.9 to 2.3 GB/s.

| `coppice bench --seconds 10` | release | jobs/s | p99 ms | coordinators' CPU a job | bytes written for each won | share of the disk |
|---|---|---|---|---|---|---|
| `--proof-bytes 250000` | 0.1.0 | 717, 711, 704 | 4,167, 4,025, 3,411 | 15.6 to 16.8 ms | 5.1 to 5.4 | |
| | `40fe985` | 1,479, 1,533, 1,493 | 912, 1,210, 1,182 | 10.8 to 10.9 ms | 3.1 | 55 to 60% |
| `--proof-bytes 1300000` | `40fe985` | 290, 305 | 841, 1,720 | 42 to 45 ms | 3.0 to 3.1 | 56 and 63% |

**The floors of 2.3 times 0.1.0, a p99 under 1 s, and 320 jobs a second at 1.3 MB are still missed, by up to a tenth in throughput.** The bytes written meet their aim.
Both sizes stop near 1.15 GB/s. One traced run on a busy machine shows three suspects, of which none was tried:

- Merges read back about a seventh of what is written, since their inputs have left the cache.
- The open batches end together, and the disk is half idle during their last levels.
- The plain writers sync 8 MiB at a time, and beside no log. Our disk saw 600 syncs a second.

| `--proof-bytes 250000 --check 20ms --worker-cores 1`, once each | `--workers 1` | 2 | 4 |
|---|--:|--:|--:|
| jobs/s | 37 | 147 | 315 |
| what the workers' cores allow | 83 | 167 | 333 |

Four workers win 8.5 times what one does only because one did badly: it spent 134 ms a job, for 60 ms of checks. Against what one worker's core allows, the factor is 3.8.
The first 1,200 proofs queued until their leases were near expiry, so every member was sent them. A member that is off duty should then stand by, but it
judged by its built-in checker, which was idle. Since commit `b167f9a8` it judges by the worker that has the proof. In simulated time, 32 such proofs then take 10.5 s, where five checks each need 16.
The table is from before that commit. Next to give out is the shared disk, at about 1,500 jobs a second, or 18 workers each.

In simulated time, a disk that stores 8 proofs a second gives 7.5 with just enough provers. With three times as many it gives 7.1, with the same median wait, and every delivery wins.

## With the new governor

[The governor was rewritten](governor.md), and `strain/turnover.rs` is gone. At `27cb6e8c`, one run at 250 kB won 1,794 jobs a second against 654 for release 0.1.0. That is 2.7 times, with a p99 of 1.02 s.
One run at 1.3 MB won 297. Two of the suspects above were then tried, on 32 quiet cores at `0dc0747e`, in turn and without the plain writers:

| | 1.3 MB: jobs/s | p99 ms | 250 kB: jobs/s | p99 ms |
|---|---|---|---|---|
| A sync covers 4 MiB | 300, 307 | 1,703, 2,082 | 1,451 | 811 |
| A sync covers what the disk writes in 40 ms, up to 16 MiB (`a0525cf2`) | 307, 299 | 2,286, 3,174 | 1,772 | 1,188 |
| That, and a cache of 1,500 MiB, so that no merge reads the disk | 317 | 1,960 | | |

Neither was kept. Larger groups lengthened the tail in every run, and their one gain is within the range that 4 MiB gave on other machines. The cache would cost each node 1.3 GB for about 4%.
**The floor of 320 at 1.3 MB is still missed.** Within each run the writes swing between 1.1 and 1.7 GB/s, so the suspect that is left is that the open batches end together.

`zkvm-bytes.toml` ran twice as a drill, at its full load, on 24 cores. Every batch was on time.

| provers in a process | commit, and length | stretch, against 1.8 | on the critical path: transfer, consensus, waiting |
|---|---|---|---|
| all 75 | `27cb6e8c`, 5 minutes | **2.25** | 11.6, 8.0 and 23.7 s |
| 3 | `0dc0747e` with the larger groups, 140 s, with both faults earlier | 1.38, at 5.2% extra work | 1.4, 3.6 and 14.6 s |

A process of provers has one thread, which in the first run had to move every proof and witness. That is the likely cause of the miss. In the second run no sampled queue delay reached 0.1 s, so the governor had no cause to slow offers.
`real-bytes.toml` ran at its full size only [later](#at-the-release). One run at a sixteenth, for 70 s on a very busy host, had all six batches on time, but **a stretch of 2.03 against 2**.
Its queues were short. At that scale two batches were sealed together, and their 512 leaves waited for 375 slots. A threefold overload with long proofs has been shown only in simulated time.

## Witnesses

An operator finds workers in its coordinator's status, and not on a stream as a prover does, since it has none that outlasts a batch.
It uses several, because one TCP connection carries only 66 MB/s over 60 ms.

- One operator, one coordinator and six workers on four cores, at round trips of 60 ms: 768 witnesses of 1 MB every 3 s were stored in time, at up to 420 a second.
- `gigagas.toml` missed in `coppice sim` because the model sent a batch's witnesses as one message. With real uploads side by side, every batch is on time, and the largest rollup's p99 is 19 s of 90.
- The same scenario at about a fiftieth of its size, with two workers each, passed as a drill in two shares. Each coordinator's own blobs were under 1 MB.
- On four cores, `zkvm-bytes.toml` at an eighth of its size for 100 s had a stretch of 1.77 against 1.8. `real-bytes.toml` at a sixteenth for 70 s had 1.53 against 2. Each ran once.

## At the release

`fb6fc130` in turn with `5f755797`, on 32 cores of [a busy host](cpu-for-each-job.md#at-the-release). Runs took 10 s at 250 kB, and 8 s at 1.3 MB. Every final proof was valid.

| | jobs/s | p99 ms | coordinators' ms a job | written, MB/s | the disk alone, MB/s | share of the disk |
|---|---|---|---|---|---|---|
| 250 kB, `5f755797` | 685, 947, 881 | 1,866, 1,199, 1,684 | 19.4, 14.4, 14.5 | 911, 1,227, 1,131 | 1,677, 1,465, 1,485 | 51, 81, 74%, for five copies |
| 250 kB, `fb6fc130` | 659, 1,193, 1,242 | 1,485, 998, 1,082 | 15.8, 11.8, 12.0 | 511, 909, 955 | 1,492, 1,412, 1,382 | 33, 63, 67% |
| 1.3 MB, `5f755797`, second round | 27 | 10,121 | 577 | 714 | 1,410 | 12%, for five copies |
| 1.3 MB, `fb6fc130` | 232, 235, 228 | 5,540, 1,454, 1,165 | 48.1, 44.3, 46.0 | 944, 952, 916 | 1,451, 1,321, 1,452 | 62, 69, 61% |

**Both floors are missed:** the medians give 1.35 and 8.6 times. The disk was slower than in the earlier runs, and the share of it is alike but for the first round.
But the old build did better at 250 kB than it had on faster disks, which we cannot explain. No run compared `fb6fc130` with `27cb6e8c` in turn, so a loss between them is not ruled out.

| `--seconds 20 --proof-bytes 250000 --check 20ms --worker-cores 1`, one in each round | `--workers 1` | 2 | 4 |
|---|--:|--:|--:|
| jobs/s | 57 | 135 | 258 |
| workers' ms a job | 84.0 | 72.5 | 75.9 |
| coordinators' ms a job | 98.9 | 49.8 | 21.4 |
| the load's ms a job | 15.4 | 7.2 | 6.2 |
| acknowledgement: median and p99, s | 16.6, 24.0 | 5.8, 11.8 | 2.8, 7.2 |

The coordinators used 5.5 to 6.7 cores at every rate. That was not traced.

`real-bytes.toml` ran once at its full size, at `fd64100e`, on 32 quiet cores with 200 provers in each process. All 480 batches were on time, and no promise was broken.
**It missed its stretch: 2.057 against 2,** at 5.8% extra work. The median was 67.2 s, and the worst 93.6 s.
The mean critical path had 36.3 s of proving, 2.8 of transfer, 8.3 of consensus and 19.4 of waiting. On average 27 cores were busy, so CPU is the first suspect.

## Not built

- **A push that starts with an upload's first byte.** It saves one transfer between workers, which is 10 ms for 1.3 MB at 1 Gbit/s. It needs the majority to be chosen before the bytes have come, and
  memory at three workers for bytes that no digest has vouched for.
- **Wider HTTP/2 windows.** They are 4 MiB a stream and 16 MiB a connection, and Linux lets a connection have only 4 MiB on its way.
- **The built-in worker's pulls for a merge** use the coordinators' connections, and their waits are not counted in the reported delay. Those of worker processes are.
