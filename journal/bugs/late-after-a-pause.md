# After a pause, an overdue batch was reported on time

**How it showed.** A majority was paused for 20 s. A proof that was sent 14 s after its deadline made its batch
final with no late mark. A batch that was sealed during the pause lost part of its window.

**Cause.** Readings from before the pause reach the log first, and the time needs three rounds of fresh ones to step.
Only a node that had noticed the outage waited for that. A paused node notices nothing.

**Fix.** A node holds the market's time against its own wall clock before it signs a verdict, proposes an order or
answers a read, and waits while they differ (`coordinator/replica/current_time.rs`). Every majority of verdicts has a right clock
in it. A node whose own clock is wrong learns that from ten rounds of readings, and allows for it. This replaced the
timekeeper's wait after an outage, and the gateway's wait for a step.

The other way was to put the signers' clocks in their verdicts, and move the time to the earliest. It was not built. One slow
clock among three signers would keep the time stale, a delayed verdict could undo a correction, and reads would not be covered.

**Cost.** About 300 ms after an outage, and about 2 s on a node whose clock was just stepped. While the log is so slow that
the time trails by more than 0.7 s, verdicts and reads wait for the excess. No format changed.

**Test.** `a_batch_that_is_proved_as_a_long_pause_ends_is_late`, `an_overdue_batch_is_not_shown_as_on_time_as_a_long_pause_ends`,
`a_batch_that_was_sealed_during_a_pause_gets_its_whole_window`
