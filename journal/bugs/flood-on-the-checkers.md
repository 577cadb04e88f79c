# A flood that filled the checkers made other rollups late

**Found by** an independent model, testing the network's limits on real processes.

**How it showed.** One rollup with a window of 10 minutes sent 640 leaves a second, whose checks took 60 ms. 12 to 16 of 44 batches of other rollups were late, and none without the flood.

**Cause.** Offers were shared fairly, and checks were not. The built-in checker took them as they came. A backend's had seats for each rollup, but a group's verdicts waited for its slowest check, and groups mixed rollups.

**Fix.** Every checker, built in or a backend's, has one rule. A thread that comes free takes the next rollup's check, and every second turn is for tight batches. While checks wait, a gateway puts only one rollup in a group.
A batch's own check takes the same turns. A worker learns that a check is tight from the lane that its call already names.

| option | why not |
|---|---|
| The backends' seats for the built-in checker too | A seat is handed on by another thread, which starves the pool when checks take under a millisecond. And a block would wait behind every busy rollup |
| Tight batches always first | Any rollup may choose a short window, and could then starve the rest |
| Bound the backlog by the shortest window | One block's rollup would slow everybody's offers |

These were reasoned, and not built.

RESULTS

**Cost.** While checks wait, the proofs of many rollups make more groups, each with its signatures and its entry in the log. Turns go by count, so a rollup whose checks are dearer gets more time.

**What is left.** A gateway has 128 MiB of proofs on their way to each peer, first come, first served. A flood of long proofs that fills this still holds up others. So does one whose member on duty fails, since those who stand by go by the whole backlog.

**Tests.** `shared_checks.rs` among the coordinator's simulated tests, and that of `check/turns.rs`.
