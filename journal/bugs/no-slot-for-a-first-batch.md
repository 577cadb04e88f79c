# A rollup that started after very long jobs had filled the fleet waited for them

**How it showed.** One batch with leaves of an hour, and a window of a day, took all 40 slots. Five seconds later a
rollup with a window of 20 s sent its first batch, which was an hour late.

**Cause.** Room was kept only for rollups that had had a batch lately, and a job keeps its slot until it is done.

**Fix.** Very long jobs leave a reserve (`reserve.rs`): what the open batches can spare, up to a quarter of the fleet.
If a rollup with a shorter window is registered, they leave a tenth even when they cannot spare it,
[unless they take at most ten minutes and can be in time](reserve-starved-long-jobs.md).

**What has no fix.** Take two runs that are the same until long jobs start which need the whole fleet to be in time.
In one, no other rollup ever sends a batch. In the other, one does a second later, and needs half of the fleet. The first
run needs every slot to be taken, and the second needs half of them idle. Taking a lease away would tell them apart, but
the long batch would then lose that work and be late, and an honest prover would go unpaid. So the reserve is a choice:
a tenth makes only a batch late that needs nearly the whole fleet at once, and registering a rollup is too cheap to buy more than that.

**Cost.** A hurried batch of very long jobs may use only three quarters of the fleet while it has time to spare. Beside
a shorter window it gets nine tenths at most. The scheduler stores two more numbers, and has three more parameters.

**Test.** `a_rollup_that_starts_after_long_jobs_have_filled_the_fleet_is_in_time`,
`long_jobs_that_cannot_wait_leave_slots_for_a_rollup_that_is_idle`,
`a_rollup_that_registers_after_very_long_jobs_have_started_is_in_time`. The limit:
`very_long_jobs_that_need_the_whole_fleet_get_it_while_no_window_is_shorter`.
