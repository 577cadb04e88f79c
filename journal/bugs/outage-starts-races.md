# After an outage, the first prover back was given the others' finished jobs

**How it showed.** All coordinators were paused for 25 s, while four daemons each had a proof ready. They came back between 0.1 and 2 s apart.
The first one back was offered another's leaf and won it, so that daemon's work was wasted. It happened in about two runs of three.

**Cause.** An outage moves the lease clock by one step, which is a second. That is more than a short job has until it is due, so all such leases were
overdue when the market came back. A quicker retry in the daemon would not be enough: one that was only 0.1 s behind lost its job too.

**Fix.** When either of the market's clocks leaps by more than a step, each lease that was on time is spared from races for three steps (`Rules::time_to_return`).
One that was overdue or silent is not, so a run of outages shelters no staller for long.

**Cost.** After an outage, a real stall is raced up to 3 s later. It is a new rule of the market, and each attempt stores one more time.

**What is left.** A lease that is spared still counts as overdue in its machine's record. A prover that needs more than 3 s to return is raced.

**Test.** `a_prover_has_time_to_return_from_an_outage_before_its_job_is_raced`, `a_prover_has_time_to_return_after_every_coordinator_was_restarted`.
`a_run_of_outages_puts_the_race_against_a_staller_off_only_once` holds the bound.
