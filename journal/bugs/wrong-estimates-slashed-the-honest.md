# Wrong estimates of a job got honest provers slashed

**How it showed.** In three ways. A rollup whose jobs took three times their declared work cost honest provers 49
million. A rollup of ever smaller leaves made machines look too fast for another's. And one prover's slow first proofs
got newcomers slashed 380 times.

**Cause.** Any proof of a job confirmed the slash of a prover that had run out of time on it. The correction and the
pace of first proofs had no limit, and a newcomer's pace was rounded to nothing against a huge one.

**Fix.** A give-back for lack of time is slashed only if the winner fitted in that lease, and was within its own due
time by what was known when that lease was offered. Otherwise it costs only a miss. The correction is at most 4. One
prover's first proofs count as at most 16 times what was expected before them, and a pace is multiplied before it is
divided. The simulator's honest provers now give a job back before expiry, as the daemon does.

**Cost.** A staller that says it ran out of time keeps its bond if its rescuer is slow. An operator that has proved its
own job beforehand can still have an honest prover slashed: that cannot be told from a stall.

**Test.** `running_out_of_time_is_slashed_only_if_the_winner_shows_that_there_was_enough`,
`understated_long_jobs_get_nobody_slashed`, `true_work_of_one_rollup_does_not_shorten_the_leases_of_another`,
`slow_first_proofs_do_not_shorten_the_leases_of_honest_newcomers`.
