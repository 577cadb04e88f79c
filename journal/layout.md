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
