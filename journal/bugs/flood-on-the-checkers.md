# A flood that filled the checkers made other rollups late

**Found by** an independent model, testing the network's limits on real processes.

**How it showed.** One rollup with a window of 10 minutes sent 640 leaves a second, whose checks took 60 ms. 12 to 16 of 44 batches of other rollups were late, and none without the flood.

**Cause.** Offers were shared fairly, and checks were not. The built-in checker took them as they came. A backend's had seats for each rollup, but a group's verdicts waited for its slowest check, and groups mixed rollups.

**Fix.** Every checker, built in or a backend's, has one rule. A thread that comes free takes the next rollup's check, and every second turn is for tight batches. While checks wait, a gateway puts only one rollup in a group.
A batch's own check takes the same turns, and so does that of its final proof. We missed the last at first: it went to the same threads directly, and the new test found it waiting out the whole flood.
 A worker learns that a check is tight from the lane that its call already names.

| option | why not |
|---|---|
| The backends' seats for the built-in checker too | A seat is handed on by another thread, which starves the pool when checks take under a millisecond. And a block would wait behind every busy rollup |
| Tight batches always first | Any rollup may choose a short window, and could then starve the rest |
| Bound the backlog by the shortest window | One block's rollup would slow everybody's offers |

These were reasoned, and not built.

**The drill again,** unscaled, once, before final proofs took turns. It is sized for five cores, and had a debug build on four that other programs shared, so it checked only 13 proofs a second.

| median; late | the finder's run | with turns |
|---|--:|--:|
| Blocks | 16.2 s; 4 of 6 | 6.1 s; 2 of 6 |
| Small rollups | 24 to 27 s; 12 of 38 | 6.5 to 8.0 s; 0 of 38 |

**That still misses the aim of none.** The late block that we traced was leased as 32 single leaves, whose offers took 4 s. Each delivery of the block before it took 0.4 to 1.0 s.

**Cost.** While checks wait, the proofs of many rollups make more groups, each with its signatures and its entry in the log. Turns go by count, so a rollup whose checks are dearer gets more time.

**What is left.** A gateway has 128 MiB of proofs on their way to each peer, first come, first served. A flood of long proofs that fills this still holds up others. So does one whose member on duty fails, since those who stand by go by the whole backlog.

**Tests.** `shared_checks.rs` among the coordinator's simulated tests, and that of `check/turns.rs`.
