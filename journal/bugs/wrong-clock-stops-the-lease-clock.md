# On a slow log, one clock that was ahead nearly stopped the lease clock

**Found by** an independent model, testing [the doubt about the time](../time-in-doubt.md). No release has it.

**How it showed.** Three coordinators had syncs of 0.7 s, and one clock was a minute ahead. Batches became final only between two doubts, and leases hardly aged.

**Cause.** Once a round of readings takes over 1.1 s, each reading of that clock leaps past the time and past its own last. The time never catches up with it, so each doubt ran its full length, and the next reading began another.
We had claimed that a clock which stays wrong raises a doubt only once, and had tested that only on a quick log.

**Fix.** A member whose last reading showed its clock ahead begins no doubt. That measure already allows for a slow log. After an outage, every majority has a right clock to begin one.

**Test.** `on_a_slow_log_a_clock_that_stays_ahead_does_not_slow_the_lease_clock`.
