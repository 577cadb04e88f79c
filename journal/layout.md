# A number for the data directory's layout, and a test that keeps it true

**The problem.** Snapshots, log records and history each had a version tag, and their types changed
many times while every tag stayed at 1. They are postcard, which has no field names. So an old
directory could fail with a misleading error, or have its log records skipped as garbage.

**The choice.** One number, in the directory's `owner` note and at the head of each snapshot. It is
checked before anything else is opened. A number is only as good as the habit of raising it, so:

| way to notice a change | why not |
|---|---|
| Golden bytes of a scripted market | It also fails on every change of policy, and misses variants that the script never makes |
| Tracing the types through serde | Validated types such as names and depths need samples, kept by hand |
| Making a hash of the types the version | Renaming a field would lock every node out of its own disk |
| **A hash of the types' source, beside a number** | Chosen. The others were not built |

A test in `xtask` parses the five crates, follows type names from the six that are stored whole, and
hashes those definitions without comments or visibility. When it fails, `cargo xtask layout` raises
the number, or keeps it with `--compatible`.

**What it misses.** Hand-written encodings (blob headers, digests and addresses), the tuple around a
snapshot's market, and the files of fjall and raft-log, which have versions of their own. Where two
types share a name it takes both, so it can also ask for nothing. Nothing converts an old directory.

## The source's layout: reading the crates under the coordinator

`proof`, `backend`, `market`, `protocol`, `consensus`, `client`, `prover` and `telemetry` were read
from end to end, following one batch and one proof. No file was over 300 lines, no dependency was
unused, and nothing public was dead. What stood in a reader's way was words with two meanings.

| was | why it misled | is |
|---|---|---|
| consensus's `Batch`, `BatchId` and `batcher` | they were not a rollup's | `Bundle`, `BundleId`, `bundler` |
| the SDK's `race`, `Pace` and `Work` | all three mean something else in the market | `hedge`, `Latency`, `WorkStream` |
| `schedule/times.rs` beside `timing.rs` | one offer's limits, and a rollup's measurements | `time_limits.rs` |
| `workload`, `checkers` and `congestion` | one idea, whose booking of time was written twice | `backpressure/` |
| verdicts in `command.rs` and `view.rs` | a word of the design with no file | `verdict.rs` |
| `lease/terms.rs` | `Term` was elsewhere | `lease/assignment.rs`, `lease/id.rs` |

Consensus's `peers/`, and the API's `read/` and `error/`, gather what lay loose. After the market's
changes, `coppice sim FILE --seed N --json` was the same to the byte for ten scenarios and two seeds.

**Left alone.** `Task` and `Assignment` are messages of the public schema, so they joined the
vocabulary instead. A task is not a job: it names the prover and the children's proofs. Consensus's
files still import each other in a circle, through the state that they share and openraft's types.
The daemon and the opener each have a set of two generations, of fifteen lines, on different
collections.

**Bugs found.** Each has a test.

| bug | what came of it |
|---|---|
| Three kinds of torn log stopped a node for good, or had its disk set aside | [boot-gate.md](boot-gate.md) |
| One gateway could put a delivery off past its expiry, or make the daemon panic | [lying-coordinators.md](lying-coordinators.md) |
| One gateway's wrong bytes made the SDK call a final proof bad, at every try | it now asks a second |
| The SDK said `bad_proof` when its own checker was merely missing | it now says `bad_backend` |

The Plonky2 backend's decoder now has a property test, which overwrites, shifts, floods and grafts
real proofs. 20,000 cases were all rejected, and none made the library panic (`PROPTEST_CASES=20000
cargo test --release decoder`, in `backends/plonky2`).

## The source's layout: the lab, the command line and the tools

`lab`, `cli`, `testbed`, the seeded simulation and `xtask` are 27,000 lines, and no file was over 300.
No dependency was unused. The trouble was in finding one's way, and in a few things written often.

| was | is |
|---|---|
| 27 modules side by side in the lab, with 102 imports between them | 14 folders with 40. `live/` has all that runs real processes, `history/` what clients saw, and `bench/` all three benchmarks |
| `simulation/` beside `lab/sim/` | `testing/cluster-simulation/`, for what it runs |
| `Operation` was an operator, and `Operator` its queue; three `Latency`, two `Plot`, two `Progress` | `Operator` and `Outbox`; one of each |
| percentiles worked out in four ways, one with a crate of its own | `Latency::of`. `coppice bench` is now exact, where it kept three digits |
| two table writers that counted letters, and so misaligned a name in wide ones | `comfy-table` |
| four copies each of starting a fleet and of opening the rollups | `Fleet::start`, `Operator::open_all` |
| shared flags among the commands, and eleven ways to fail on a file | `options/`, `files.rs` |

`coppice sim FILE --json` stayed the same to the byte on all 15 scenarios.

**Tried, and left as it was.**

- `coppice sim` starts itself again to get huge pages. Setting the allocator's option from `main` is
  plainer, and gains nothing: it has presumably reserved its memory by then. `sim scenarios/scale.toml`,
  side by side at a load of 120 to 220, took 54 s of CPU time with the restart, 69 s with the option and
  67 s with neither. Two earlier pairs gave 60 against 78 s, and 59 against 77.
- Three tests each have a forger, and they looked alike. Merging two broke the explorer's tests, which
  need theirs to stay and be short of stake. They are now named for how they differ.

**Every key, both ways.** 62 small scenarios, each varying a key or a few, were played by `sim` and by
`drill --speedup 3`. None broke a promise. Three things were wrong, and each has a test:

| fault | how it showed |
|---|---|
| `--speedup` did not divide the 200 ms before a retransmission, though the checker assumed so | with `loss = 0.1` the slower batch took 72 s in the drill and 24 s in the simulator; now 32 s |
| a drill counted a prover whose `join` never came as never paid | 10 against the simulator's 0 |
| a `stake` below 1 was refused as a bad file | such a prover now joins, and gets no work |

Two differences remain. A drill waits out a fault that outlasts the last batch, and the simulator does
not. And both refuse a batch of more than about 430,000 transactions, which is the market's 64 MiB.
