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
Every final proof was valid, and no drill broke a promise. Every command exited with 0, except for four of release 0.1.0.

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

## Against 0.1.0

`5f755797` and `27555c33`, on another such machine. The cores waited for the host for 357, 143 and 11 s in 0.1.0's rounds, and for 121, 45 and 14 s in today's. Both played today's `one-block.toml`, with `--duration 24s`.

| | release | jobs/s | leaves/s | p99 acknowledgement, ms | coordinators' µs a job |
|---|---|---|---|---|---|
| Tiny | 0.1.0 | 5,681, 6,087, 7,178 | 2,846, 3,049, 3,596 | 296, 205, 171 | 2,923, 2,996, 2,714 |
| | 0.4.0 | 36,843, 38,256, 42,303 | 18,456, 19,168, 21,190 | 244, 181, 168 | 385, 381, 348 |
| | 0.4.0, single jobs | 4,754, 5,899, 5,978 | 2,357, 2,982, 2,981 | 366, 223, 217 | 3,304, 2,903, 2,884 |
| 250 kB | 0.1.0 | 441, 392, 427 | 221, 196, 214 | 3,404, 2,736, 3,186 | 19,576, 18,950, 15,981 |
| | 0.4.0 | 18,105, 17,990, 19,132 | 9,069, 9,003, 9,584 | 464, 493, 436 | 557, 548, 520 |
| 1.3 MB | 0.1.0 | 16, 20, 16 | 8, 10, 8 | 11,274, 11,991, 11,273 | 1,042,222, 665,736, 760,870 |
| | 0.4.0 | 4,924, 4,742, 4,897 | 2,466, 2,382, 2,458 | 656, 731, 952 | 1,532, 1,573, 1,443 |

| `one-block.toml`, 3 blocks a run | median, s | slowest, s |
|---|---|---|
| 0.1.0 | 14.343, 14.331, 14.007 | 14.691, 14.750, 14.037 |
| 0.4.0 | 3.276, 3.259, 3.246 | 3.296, 3.263, 3.249 |

- **Single jobs are no faster than in 0.1.0, and probably slower.** The medians give 0.98, but the pairs give 0.83, 0.98 and 0.83, and the last was the quietest. The target is 1.3.
- **The ratios with long proofs are rough.** At 1.3 MB, 0.1.0's acknowledgements take about as long as the measure, so its rate is that of an overload. At 250 kB it did 685 to 947 jobs/s [on another host](data-plane-speed.md#at-the-release), and against the best of those the ratio is 19, not 42.
- 0.1.0's three drills exited with 1, because every block missed its window of 10 s. Its last run at 1.3 MB met our limit of 110 s, but printed its figures.
- Single jobs with long proofs were not timed.

## Beside Aztec's broker

Three runs of 6 s at `802b1b2c`, in turn with release 0.3.0 and the broker of `@aztec/prover-client` 4.1.2. A script that is not in this repository drove the broker.

| leaves a second | Aztec's broker | release 0.3.0 | `802b1b2c` | medians' ratio to each |
|---|---|---|---|--:|
| Tiny proofs | 638, 554, 647 | 3,377, 2,386, 3,321 | 15,997, 19,947, 20,059 | 31; 6.0 |
| 250 kB | 104, 92, 116 | 281, 596, 499 | 6,589, 9,592, 9,568 | 92; 19 |
| 1.3 MB | 33, 28, 30 | 92, 116, 129 | 1,939, 2,736, 2,400 | 80; 21 |
| Tiny, `--no-spans` | as above | as above | 2,198, 2,986, 2,904 | 4.6; 0.87 |

With long proofs the disk decides 0.3.0's rate. Against [its best runs on another host](where-the-time-goes.md#leaves-a-second-on-one-machine), those ratios are 13 and 14.
