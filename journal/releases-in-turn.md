# Release 0.4.0, in turn with 0.3.0 and 0.1.0

**The problem.** The headline figures were from `802b1b2c` and `78afef89`. Since then came a price that follows load, labels, witnesses shared by workers' pace, and whole spans in a backlog. None of those had been timed.

## Method

Release builds of two commits ran in turn, the older first, three times each and with no warm-up run. The machine was a fresh one of 32 cores (AMD EPYC) that ran nothing else, on a host with other tenants. No run is left out.

```sh
coppice drill scenarios/one-block.toml --provers-per-process 8 --json
coppice bench --seconds 10 --slots 8 --json
coppice bench --seconds 10 --no-spans --json
coppice bench --seconds 10 --slots 8 --no-disk --proof-bytes 250000 --json
coppice bench --seconds 10 --slots 8 --no-disk --proof-bytes 1300000 --json
```

The older releases lack `--slots`, `--no-spans` and `--no-disk`. Their 600 provers have two slots each and take single jobs, so their one run with tiny proofs stands against both of today's. They report only jobs, of which 256 in 511 are leaves.
Every command exited with 0, so every final proof was valid, and no drill broke a promise.

## Against 0.3.0

`752e4b5f` and `c8102753`. The cores waited for the host for 97, 37 and 56 s in 0.3.0's rounds, and for 60, 11 and 97 s in today's. Today's rates with tiny proofs follow that wait.

| | release | jobs/s | leaves/s | p99 acknowledgement, ms | coordinators' µs a job |
|---|---|---|---|---|---|
| Tiny | 0.3.0 | 6,244, 6,417, 6,690 | 3,128, 3,215, 3,352 | 204, 198, 202 | 2,892, 2,876, 2,671 |
| | 0.4.0 | 37,895, 41,616, 31,507 | 18,987, 20,848, 15,782 | 186, 175, 209 | 375, 362, 417 |
| | 0.4.0, single jobs | 5,449, 6,137, 5,009 | 2,705, 3,041, 2,426 | 257, 238, 276 | 3,107, 2,746, 3,365 |
| 250 kB | 0.3.0 | 1,254, 1,378, 742 | 628, 690, 372 | 2,091, 1,792, 2,103 | 11,521, 11,081, 11,712 |
| | 0.4.0 | 18,531, 18,743, 17,726 | 9,283, 9,389, 8,885 | 457, 523, 577 | 549, 537, 560 |
| 1.3 MB | 0.3.0 | 231, 274, 217 | 116, 137, 109 | 2,259, 1,959, 3,008 | 43,549, 39,146, 47,552 |
| | 0.4.0 | 4,709, 4,963, 5,133 | 2,355, 2,485, 2,570 | 809, 847, 500 | 1,489, 1,433, 1,485 |

| `one-block.toml`, 10 blocks a run | median, s | slowest, s |
|---|---|---|
| 0.3.0 | 5.732, 5.695, 5.554 | 5.932, 5.961, 5.885 |
| 0.4.0 | 3.259, 3.251, 3.260 | 3.350, 3.265, 3.274 |

**No loss of rate shows since `802b1b2c`:** each median is inside the range of its runs, [below](#beside-aztecs-broker). The two were not run in turn, so a small loss could hide. The worst p99 with long proofs was 0.7 s then, and is 0.85 s now.

**Single jobs still miss their floor of 0.97 times.** The medians give 0.84, and the three pairs 0.86, 0.95 and 0.72. [About half of the loss is the load's](single-jobs-cost.md).

The gain with spans is in how few proofs are stored: 1,048 to 1,385 a second with tiny proofs, 589 to 624 at 250 kB and 157 to 171 at 1.3 MB. Release 0.3.0 stored one for each job, which is more at every size.

## Beside Aztec's broker

Three runs of 6 s at `802b1b2c`, in turn with release 0.3.0 and the broker of `@aztec/prover-client` 4.1.2. A script that is not in this repository drove the broker.

| leaves a second | Aztec's broker | release 0.3.0 | `802b1b2c` | medians' ratio to each |
|---|---|---|---|--:|
| Tiny proofs | 638, 554, 647 | 3,377, 2,386, 3,321 | 15,997, 19,947, 20,059 | 31; 6.0 |
| 250 kB | 104, 92, 116 | 281, 596, 499 | 6,589, 9,592, 9,568 | 92; 19 |
| 1.3 MB | 33, 28, 30 | 92, 116, 129 | 1,939, 2,736, 2,400 | 80; 21 |
| Tiny, `--no-spans` | as above | as above | 2,198, 2,986, 2,904 | 4.6; 0.87 |

With long proofs the disk decides 0.3.0's rate. Against [its best runs on another host](where-the-time-goes.md#leaves-a-second-on-one-machine), those ratios are 13 and 14.
