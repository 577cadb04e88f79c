# The simulator's waits between workers

**The problem.** The simulator had every batch of `half-the-cost.toml` on time, where every run on separate machines [was late](late-at-full-size.md). So it could judge no cure.
It gave a blob its round trips, and nothing for the other bytes on its way. A real block's median leaf was offered after 1.8 s alone, 2.6 s in calm and 4.7 s in the outage. The simulator said 1.0 s for all three.

**The choice.** A scenario may have a table [`[pushes]`](../scenarios/README.md), and then a blob's wait follows the load. Only `half-the-cost.toml` has one.
Its blocks now take 9.6 to 9.8 s in calm, against 9.9 s. `giant` is late in the outage, on all six seeds. **In the outage the blocks are 19 to 29% too slow, and there are 27 to 38% too many offers.**

## The model

[`pushes.rs`](../crates/lab/src/sim/pushes.rs) has it. Two workers have one connection for each lane, and a push waits for the bytes that are ahead of it there.

| what a push waits for | its key | what it was set by |
|---|---|---|
| Its own batch's earlier witnesses, which are spread over the connections to one member | `per_megabyte`, 130 ms | the last row's offer, alone |
| The lane's other bytes: an exponential draw, whose mean is what one connection is given in this time | `backlog`, 380 ms | deliveries, and `giant`, in the outage |
| Busy workers: each byte takes longer, in line with all bytes a second for each worker | `doubling_mbit`, 1,600 | the last row's offer in calm |
| A prover's first inputs wait likewise, by their size | `per_fetched_megabyte`, 35 ms | the slowest row in calm |

Tight witnesses went in groups of 16 MB then, and go in groups of 6 MB now. A group has a draw for each worker of a member and waits for the slowest, and then for a majority of members. Nothing in the model knows of an outage:
with two sites lost, 54 connections carry what 180 did, 9 workers what 15 did, and every member is needed. More proofs make deliveries slower, which makes spans smaller, which makes more proofs.

Each push says whether its batch is tight, and `Push::lane` gives its lane. When this was fitted, tight bytes shared that of all proofs. [The lane of their own](tight-bytes-first.md) that they have now spares them the second row of the table, and not the others.
Tried so on seeds 45 and 1, blocks took 12.4 and 11.8 s in the outage, and 9.6 and 9.5 s in calm. So by this model a lane alone is not enough.

## The fit

`cargo run --release -p coppice-lab --example full_size -- scenarios/half-the-cost.toml SEED` plays the measured run: nine minutes, with the outage from 200 s to 440 s. The real column is one run, and its 198 offers are the leases from 260 s to 435 s.
The figures were chosen on seeds 45, 1 and 2, and seeds 4 to 6 were played only afterwards.

| | real | no waits, 45 | 45 | 1 | 2 | 4 | 5 | 6 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| A block in calm: median, s | 9.9 | 7.1 | 9.7 | 9.8 | 9.8 | 9.6 | 9.7 | 9.6 |
| 90% | 10.4 | 7.7 | 10.3 | 10.1 | 10.2 | 10.2 | 10.3 | 10.3 |
| On time, of 36 | 21 | 36 | 27 | 30 | 29 | 31 | 29 | 30 |
| A block in the outage: median, s | 15.4 | 7.2 | 19.3 | 19.6 | 18.6 | 19.9 | 18.4 | 18.8 |
| 90% | 20.3 | 8.0 | 24.6 | 25.6 | 21.3 | 23.9 | 22.3 | 23.6 |
| On time, of 60 | 4 | 60 | 0 | 0 | 0 | 0 | 0 | 0 |
| A block in the 100 s after: median, s | 12.0 | 7.1 | 11.0 | 12.2 | 12.6 | 11.2 | 11.0 | 10.9 |
| All blocks: median, s | 10.8 to 12.1 | 7.2 | 11.5 | 12.5 | 12.9 | 11.9 | 11.4 | 11.3 |
| 99% | 27 | 8.7 | 28.1 | 28.9 | 25.7 | 27.4 | 25.4 | 24.8 |
| On time | 19 to 30% | 100% | 24% | 27% | 25% | 28% | 26% | 29% |
| All of `giant`: median, s | 90 | 24 | 63 | 57 | 56 | 60 | 56 | 62 |
| 99% | 144 | 38 | 153 | 114 | 115 | 135 | 145 | 141 |
| On time | 49% | 100% | 68% | 67% | 67% | 73% | 71% | 67% |
| Offers a second: calm | 68 | 52 | 60 | 67 | 61 | 63 | 52 | 60 |
| In the outage | 198 | 158 | 266 | 273 | 251 | 270 | 255 | 256 |
| In the 100 s after | 200 to 340 | 58 | 272 | 642 | 685 | 339 | 331 | 285 |

| a block's medians, s since its seal: real; simulated | alone, on seed 45 | calm | outage | the 100 s after |
|---|--:|--:|--:|--:|
| Its first row is offered | 1.4; 0.9 | 1.7; 1.1 | 3.3; 2.7 to 2.9 | |
| Its median row is offered | 1.8; 1.7 | 2.6; 2.2 to 2.3 | 4.7; 4.5 to 5.0 | 3.0; 2.7 to 3.5 |
| Its slowest row is proved | 6.1; 6.5 | 7.5; 7.3 to 7.5 | 10.5; 10.4 to 10.9 | 8.6; 8.1 to 9.2 |
| Its root is proved | 7.2; 7.6 | 9.0; 8.8 to 9.0 | **13.2; 17.0 to 18.1** | 10.9; 10.0 to 11.3 |
| It is final | 7.9; 8.3 | 9.9; 9.6 to 9.8 | 15.4; 18.4 to 19.9 | 12.0; 10.9 to 12.6 |
| One delivery takes | 0.8; 0.8 | 0.8; 0.8 | 1.5; 1.5 to 1.7 | 1.0; 0.8 to 1.0 |

All 40 minutes, on seed 45, now miss the scenario's `[expect]`. Of all batches 94.3% are on time, of the blocks 10 to 13%, and of `giant`'s 29%, which is also refused 97 times. No promise breaks.

## Where it is wrong

- **In the outage, a block's merges take 6 to 7 s, and took 2.7 s.** The rows and each delivery agree, so the simulated blocks probably fall into more leases than the real ones. That is untraced. A cure that keeps a block whole may look better here than it is.
- **`giant` is less late than it was.** The simulator has no disks, so no vote of "no space" stalls a submission. It has no governor that watches the links either, which may be why it has more offers.
- **The collapse has a threshold,** so a small gain may look like a cure: see the table below. Judge a design with `backlog` a fifth higher as well.
- **The causes are inferred.** No hop of a witness has been timed. The split between the lane's bytes and the workers' load rests on three loads of one set of machines, whose hosts took cores from them.
- Loose batches' witnesses add load, but get no wait, since none was measured. Nothing limits throughput, connections are never cold, and no worker is slower than another. The six short faults were not played.

## What else was tried

| option | result |
|---|---|
| Thin lines, with `mbit = 2300` | `giant` is not late |
| Constant waits, one for calm and one for the outage | Blocks take 9.8 s and 16.9 s, which is closer. But no cure could change a wait, so every cure of the load would be misjudged |
| A queue of a fixed rate for each connection | Not built. A block alone suggests 8 MB/s, and `giant`'s connections must carry about 14 in calm, so no one rate fits |
| A draw for each of the nine connections to a member, and not for each of its three workers | The first five rows below. With blocks' offers fitted, deliveries were too quick, and `giant` was late on one seed of three |

| `per_megabyte`, `per_fetched_megabyte`, `backlog`, in ms | seeds | a block in calm, s | in the outage, s | offers a second there | `giant` on time, of 177 |
|---|---|--:|--:|--:|--:|
| 125, 25, 270 | 45 | 9.3 | 14.0 | 189 | 177 |
| 125, 50, 280 | 45 | 10.1 | 16.4 | 225 | 174 |
| 115, 70, 280 | 45 | 10.5 | 16.2 | 216 | 177 |
| 125, 25, 350 | 45 | 9.6 | 17.9 | 253 | 136 |
| 125, 35, 330 | 45, 1, 2 | 9.7 to 9.8 | 15.0 to 17.4 | 209 to 247 | 148, 177, 177 |
| **130, 35, 380** | 45, 1, 2 | 9.7 to 9.8 | 18.6 to 19.6 | 251 to 273 | 120, 119, 118 |
| 135, 25, 420 | 45, 1, 2 | 9.6 to 9.8 | 20.1 to 21.4 | 254 to 276 | 119, 103, 118 |

No figures that were tried gave both the blocks' 15.4 s and a late `giant`. Those that make `giant` late on every seed were chosen: a simulator that is too hopeful was the fault to be mended.

## Tests

`sim/tests/pushes.rs` got three tests that were expected to fail until the product was mended: the blocks in calm, the blocks in the outage, and `giant` in the outage. Four more show what waits, and that the waits follow the load.
The two older tests of the target keep their limits, and run without `[pushes]`, as they always did. Without that table, eight scenarios, each cut to two minutes or less, gave the very reports of release 0.4.0.
