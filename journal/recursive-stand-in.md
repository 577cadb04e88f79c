# A stand-in that carries its seals, and what spans leave of the profile

## The problem

A span delivers one proof. The plain stand-in's merge says nothing of its children, so a span's holder could have skipped all its inner jobs. Its final proof also needs every job's seal, and a span stores only the top's.
So every benchmark, scenario and dev network would have stayed at single jobs.

## The options

| | for | against |
|---|---|---|
| Sample the inner seals, by a Merkle root | Short proofs | One skipped job among 511 nearly always passes, and a test of forgeries needs certainty |
| Carry the plain stand-in's seals as they are (a prototype) | No new format | 202 kB for 256 leaves, checked in 2 ms. Nothing binds an inner leaf's declared work |
| **Carry shorter seals, and bind the work into the state** | 52 kB for 256 leaves at the default difficulty, and under 740 kB for 1,024 at the hardest | A batch's end state differs between the two stand-ins |
| Bind the work into each leaf's commitment | The same states | The manifest would need each leaf's plain digest too: 32 more bytes a leaf, in the log and in the market |

Three things make the proof short. A nonce has only the bytes that its difficulty needs, so 1 and not 5 by default. Only the top has a checksum, since a damaged inner nonce changes an id, and so its parent's puzzle.
And a leaf carries no states: the check runs the leaves from its task's first state, and must arrive at the last.

A task does not tell how many leaves are under it in an uneven tree, so the proof says. A false count cannot reach the task's last state.

## The default

- `rollup register` asks the network's rulebook, and a repeat keeps what the rollup has registered. Otherwise the same command would fail after the amendment that turns spans on.
- `batch verify` is offline, and commands that 0.3.0 printed name no system. So without `--system` the proof's form decides, and the JSON says which it was.
- *We first meant to add the system to an upgraded market at that amendment.* But a daemon announces all that its genesis file offers, and one unknown name refuses the whole announcement. So the migration adds it,
  and the rule only keeps rollups from taking it. A network that still runs 0.3.0 does refuse the name, and the daemon then announces itself without.
- One of the three rollups of `coppice dev` keeps the plain stand-in, so that a prover which was written for 0.3.0 finds work there.

## Measured

At `b44d59df`, on 12 cores of a machine with a load of 80 to 180. Each pair ran side by side, once, for 5 or 6 s, and release 0.3.0 had its own fleet of 600 provers with two slots.
**These are no capacities.** A starved coordinator spends more on each job, which hurts the build that does fewer. [The benchmarks](../docs/benchmarks.md) have runs on a quiet machine.

| proofs | ms of all processes' CPU for a leaf: 0.3.0 | `--slots 8` | proofs stored for a leaf, against 2 |
|---|--:|--:|--:|
| tiny | 12.8 | 1.4 | 0.07 |
| tiny, in turn at a lower load, on an earlier build | 6.0 | 0.8 | 0.07 |
| 250 kB | 32 | 1.9 | 0.08 |
| 1.3 MB | 156 | 5.4 | 0.06 |

Spans of 16 leaves and one crown make 17 proofs of 511, so whatever goes by proofs falls 30 times. With tiny proofs that leaves the seals, and the market's work for each job.

**Single jobs cost more than they did.** Over the same 64 batches, with `--no-spans`, the coordinators took 20 and 22% more samples than 0.3.0 in two pairs of runs, and the provers 26 and 17%. The first pair had an incremental build.
The carried seals are 2 to 3 points of the coordinators' share. Most of the rest is on the threads that apply commands, and flat: more lookups in the market's pages and the scheduler's. `coppice bench market` took 15% more CPU time.
Each of these provers also announces two systems, and so is in two of the scheduler's pools. That was not measured apart. [A later profile](single-jobs-cost.md) gives the market less of the blame.

Aztec's broker did 1,600, 270 and 60 jobs a second at the three sizes with six drivers, which together used under one core. With one driver it did 1,350, 230 and 57 on a quiet machine. *We had guessed that the driver was its limit,* and it is not.

Where the CPU goes with `--slots 8` and tiny proofs:

| | coordinators | provers and operators |
|---|--:|--:|
| The stand-in's seals | 14% | 35% |
| The market, its pages and the scheduler | 13% | |
| Signatures | 10% | 3% |
| The kernel | 13% | 15% |
| Allocating and copying | 11% | 11% |

The rest is flat. A seal's check is 64 hashes, and a seal is checked again in each proof above it.

- *Not built: 16 hits where a puzzle is trivial anyway.* It would save three quarters of the lanes' time, or about 10% of all CPU with spans and 3% without (*derived*). It makes the benchmark's stand-in cheaper, and no real proof.
- *Not built: AVX-512.* The crate that we use asks for `xsaves` too, which this virtual machine hides.

## Witnesses

`coppice bench --slots 8 --witness-bytes 1000000 --workers 1` cost the workers 17 ms for each MB, against a floor of 5.7. One profile of them, without a third of its samples, which lay in other parts of the kernel and probably in the profiler:

| | share |
|---|--:|
| Copies in the process, and their page faults | 29% |
| Sockets | 25% |
| Files | 20% |
| Digests and ciphers | 12% |

An upload is copied by the read-ahead buffer, by TLS, by HTTP/2, by gRPC's decoder and into its blob. A plain stream would save two of the five, and so at most an eighth of the total. **It was not built,** and the cost is what it was.

*We guessed that the allocator gave pages back too soon.* With `MIMALLOC_PURGE_DELAY=10000` a whole run had 1.42 million page faults for 1.69, and took the same CPU time: 70 s for 69.
