# Long jobs took the slots that a short window needed

**How it showed.** Beside one batch of very long leaves, a rollup that used 2 slots of 40 had most of its batches late.
So had a rollup that had just started, in `scenarios/late/short-window-*.toml`.

**Cause.** There were four leaks in the room. Usage was averaged from zero. What the short rollup held was counted only
every 250 ms, so a long job took each slot that it freed. A long job that was urgent left only the mean usage, with
which a queue never drains. And a machine with a few misses counted as too slow to keep.

**Fix.** Usage is a plain average until its memory is full. What is taken and freed counts at once. A job of four times
what a rollup can outwait always leaves it headroom, up to its fair share. A machine is kept by its pace, and not its
score.

**Cost.** Long jobs leave a little more idle. For a rollup that starts later, see [the reserve](no-slot-for-a-first-batch.md).

**Test.** `jobs_far_longer_than_a_window_leave_it_the_slots_that_it_needs`, `sim::tests::late::short_window_*`.
