# A job whose bond no prover would risk waited, and nobody was told why

**How it showed.** Every daemon's `max_at_risk` was below one job's bond. Each let the offer lapse. The batch was marked
late at its deadline, but blocked its rollup with no reason given.

**Cause.** A lapse says nothing about the job, and the daemon reported only a lease that was too short.

**Fix.** A daemon also reports a bond that is above its whole limit. The report counts on the job's panel like any other.
A bond that does not fit beside other bonds or losses is not reported, since that says nothing about the job.

**Cost.** One more command for each such pass, and a new `FailureCause`, `BOND_TOO_HIGH`.

**Test.** `a_job_whose_bond_is_above_every_limit_is_shown_as_failing`
