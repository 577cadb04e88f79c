# Overload, and a long run, on real processes

All at `d915623a`. An independent model, testing overload, had three cores for the coordinators and the provers together. Three coordinators carried about 1,200 jobs/s with tiny proofs, and 50 to 80 with 1.3 MB.

| run | jobs/s offered | fault | final of accepted | drained in | peak MB, node and worker |
|---|---|---|---|---|---|
| tiny, 3 nodes | 3,577 for 30 s | leader killed | 216 of 216 | 63 s | 441 |
| tiny, 5 nodes | 2,555 for 15 s | leader killed | 78 of 78 | 92 s | 355 |
| 1.3 MB | 270 for 15 s | leader, then a worker | 13 of 274 when its disk guard stopped it | unknown | 472, 576 |
| 1.3 MB | 270 for 7 s | the same | 129 of 129 | 41 s | 517, 601 |
| 1.3 MB | 270 for 5 s | the same | 93 of 93 | 20 s | 398, 585 |
| tiny, 1 node | 5,110 for 10 s | none | 101 of 101 | 58 s | 446 |
| 250 kB, 1 node | 5,110 for 3 s | none | 31 of 31 | 34 s | 1,078 |

Nobody was slashed. The runs with 1.3 MB were stopped before the drill's verdict. No overload lasted long enough to reach a backlog limit.
[The overload that never drained](load-for-workers.md) did not come back, though three cores cannot rule out what was seen on 32. None of 1,776 commands [crashed at its exit](bugs/crash-at-exit.md).

**Open.** Beside ten rollups that filled one coordinator's CPU, batches of 7 jobs took 22 to 37 s in the median, and not 2 s. One of 28 was late. It is not traced.

**`coppice dev` for 40 minutes.** A node had about 210 MB after one minute, 260 after six, at most 327, and 256 to 273 at the end. Its memory does not go on rising.
