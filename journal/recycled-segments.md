# Long blobs are written directly, over the files of dead segments

**The problem.** At 1,500 jobs of 250 kB a second, five workers on one disk write 1.1 GB/s and delete as much.
In a profile of one worker, the page cache and the journal took 18% of its CPU: writes 10%, syncs 5.5%, and
dropping old pages 2.6%. [An earlier entry](big-proofs.md) had seen writes fall by half when pruning began.

The next two tables are from a shared machine of 32 cores with a load average of 110 to 350. Options were run in turn,
so they can be compared with each other. They say little about a quiet machine.

**The disk alone.** Five writers, each syncing 2 MiB at a time to files of 64 MiB, and keeping five files. Three runs of 4 s.

| option | MB/s | p99 of a write and its sync, ms |
|---|---|---|
| Page cache; holes are punched, then the file is deleted (as it was) | 725, 653, 957 | 36, 48, 22 |
| Direct; the same | 503, 642, 631 | 38, 34, 31 |
| Direct; the file is only deleted | 711, 847, 286 | 37, 31, 132 |
| **Direct, over an old file** | **968, 1,063, 1,144** | **21, 24, 17** |

**One worker,** with TLS, fsync, pruning and a third of the copies read back: `cargo bench -p coppice-worker -- 250000 RATE CONNECTIONS`.

| option | copies a second, connections | µs of CPU a copy | p99 to be saved, ms |
|---|---|---|---|
| Page cache | 600, 200 | 1,844, 1,728, 1,889 | 54, 86, 48 |
| Direct, to new files (`36710c21`) | 600, 200 | 1,783, 1,525, 1,678 | 58, 100, 42 |
| The same, with HTTP/2 frames of 256 KiB | 600, 200 | 1,797, 1,617, 1,497 | 38, 41, 37 |
| Page cache, with those frames | 1,000, 100 | 1,560, 1,714, 1,550 | 166, 64, 712 |
| **Recycled, with those frames** (`8b0f9a69`) | 1,000, 100 | **1,395, 1,394, 1,389** | **79, 93, 59** |

**Wrong guesses.** We built direct writes first, and expected them to be the gain. They saved 9% of the CPU, and on the disk
alone they were slower than the cache. The gain is in not allocating and freeing blocks. We also aimed at 0.4 ms a copy,
from a prototype with no link and no admission control. A copy of only 10 kB cost 1.1 ms here at 600 a second. So most of the cost
does not depend on the bytes: a copy is five messages on the link, and each hand-over between threads is a wake-up. It
falls as the rate rises and messages share them: 250 kB cost 1.1 ms at 1,500 a second on 20 connections.

**The design** is RocksDB's `recycle_log_file_num`.

- A dead segment of 32 MiB or more becomes a spare, and then the next segment that starts with a long blob. New files, and
  segments that start with short blobs, use the page cache as before. So does a file system with no direct I/O.
- A hole would spoil a file, so a long segment's holes wait for up to 20 s. A segment of which a sixteenth or less is alive
  is emptied at once. `coppice bench --proof-bytes 250000` wrote 3.4 bytes for each byte won with this, and 3.0 before.
- Space that is kept back counts as free, and is at most half of what is really free beyond 1 GiB.

**Traps.**

- After a power cut, old bytes can lie where the next header should be. Those bytes were a stranger's proof, which could
  hold a header that names another's digest, with sound checksums. So each recycled file has a random salt in its name,
  which is XORed into its headers' checksums. The planted bug is `no-salt`.
- A delayed hole must not be punched in a file that has been recycled since it was opened. One lock covers both.

## The whole benchmark

`coppice bench --proof-bytes 250000 --seconds 12`, on an otherwise idle virtual machine of 32 cores whose host has other
tenants. Three rounds, with the options in turn. With recycling alone the disk was full: 1.5 GB/s written and 0.55 read,
where plain writers reach 2.0. Nearly every merge's inputs came from the disk, since they are read seconds after they are written.

So **the best-ranked holder keeps a long blob in memory until it is read,** within 384 MiB, and provers ask that holder first.
They used to pick one of the three at random. A cache of recent blobs would have needed three times the memory.

| option | jobs a second | p99, ms | GB read in a run |
|---|---|---|---|
| Before workers (`0c25fbc`) | 922, 861, 869 | 1,187, 1,063, 1,148 | 2 |
| No blob waits in memory | 2,048, 1,589, 1,811 | 626, 747, 690 | 4 to 5 |
| **As it is now** | **2,056, 1,772, 1,994** | **696, 744, 707** | 0 |
| The same, with 1,000 MiB, which was not used | 2,290, 1,926, 2,023 | 590, 713, 681 | 0 |
| The same as now, with no recycling | 1,976, 1,922, 1,949 | 713, 676, 663 | 0 |
| A standing check queue after 150 ms, not 1 s | 1,883, 2,306, 2,335 | 765, 576, 553 | 0 |
| Offers slow down when a group's sync takes 100 ms | 1,335, 1,053, 789 | 466, 309, 143 | 0 |

- The third and fourth rows are the same program, so differences under about 200 jobs a second are noise.
- **Recycling shows no gain here.** The first segment dies about 12 s into a run of 17 s. Its case rests on the first two tables.
- **The target of a p99 under 500 ms is missed.** The load is a closed loop of 1,200 slots, so at 2,000 jobs a second a job takes
  600 ms by Little's law, and most of that is spent in the disk's queue. Only holding offers back can shorten it. The last
  row does, but the rate of offers that it settles on is half of what the disk allows. The row before it was best in the two
  runs from which the host took no CPU, and worst in the other, so it proves nothing.
