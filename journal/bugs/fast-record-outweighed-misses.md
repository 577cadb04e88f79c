# One minimum stake kept every job from an idle fleet

**How it showed.** Sixty machine names won one job each at once, and then let every offer lapse, which is free. They
went on getting every offer. A gang that started fast and then stalled made batches late too.

**Cause.** The penalty for misses stopped at 69 times, which a good pace outweighs. Nothing fell back on the majority of
provers.

**Fix.** The penalty goes on to 39,000 times. A job that has failed three times goes to an idle prover with few misses,
drawn by head.

**Cost.** One more index of machines. A machine with a long run of misses waits longer for work, unless it passes a
trial.

**Test.** `names_that_were_very_fast_and_now_claim_nothing_keep_no_job_from_an_idle_fleet`,
`sim::tests::late::gang_stalls_after_a_fast_start`.
