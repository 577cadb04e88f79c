# Free reports of lack of time might let stallers hold a job for minutes

**How it showed.** By reading. Fourteen free reports make a job's leases as long as they can be, and a job has at most 18 at once.

**Cause.** None was found. The gang needs 32 offers of one job in a row. After three failures a job goes to a prover drawn by head, and
each report costs its prover's record. With 594 of 1,200 provers, all faster than the rest, `longest-leases` delayed no batch beyond 49 s of its 600.

**Fix.** None. `coppice attack` now has that attack, and one on each excuse for a stall: `out-of-time`, `slow-winner` and `hard-jobs`.

**Cost.** None.

**Test.** `free_reports_that_lengthen_leases_hold_no_job_up`, `pleading_lack_of_time_costs_the_record_even_where_a_slow_winner_saves_the_bond`,
`stalling_on_jobs_that_really_are_hard_costs_the_record`.
