# One machine's clock, or its pause, was taken for a batch's time

**How we knew.** An independent model, staging other projects' incidents, submitted from a machine that was 11 minutes slow. The batch was final a second later, and marked late.
Another, testing the core from outside, paused a follower for 8 s. It then gave 8,009 ms of `transfer` for batches that had taken 50 ms.

**Cause.** Both dated an event by the local clock, and never held that against the market's time. The follower trusted "in service", which a node that is paused between two readings never leaves.

**Fix.** The default seal is `Client::seal_time`: the later of the local clock and a majority's time. An `Operator` has that reading from its looks.
A node times a batch only while the market's time at each entry is within the usual skew of its own clock, and otherwise answers `not_found`.

| option for the seal | why not |
|---|---|
| The market's time alone | It trails a right clock, and would take that from every window |
| A seal far ahead, which the market pulls back | Every window would be 5 s longer, and would leave out the upload |

**Cost.** One more round trip in `batch submit`. A pause of under 0.7 s can still show in the figures.

**Test.** The last two in `crates/coordinator/tests/simulated/operating.rs`.
