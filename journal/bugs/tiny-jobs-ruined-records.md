# One rollup's tiny jobs ruined the records of honest provers

**How it showed.** Jobs of 1 ms, which took 0.2 s to fetch and deliver, left honest machines with a miss rate of 99%.

**Cause.** A proof that took twice its time to due counted as held back, however short that time was.

**Fix.** A proof that takes less than a tenth of `lease_allowance`, 1 s, is not held back.

**Cost.** A very fast prover can hold a proof for a second without a miss. Its job is still raced.

**Test.** `the_tiny_jobs_of_one_rollup_do_not_ruin_the_records_of_honest_provers`.
