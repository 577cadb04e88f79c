# A lease in hand waited for a self-test

**Found by** an independent model, testing daemons and backends on bad hosts.

**How it showed.** A backend needed 30 s for any leaf. After one crash the daemon had 69 s left, spent 45 s on a self-test, and was slashed. A restarted daemon did the same. One whose backend no longer started kept a lease that it could have given back for nothing.

**Cause.** One state, *fit for work*, gated both new claims and leases in hand. The wait had no bound.

**Fix.** A lease waits for a test only until two fifths of its time are left. A test that a failure calls for stops claims at once, but begins after any second try that has no time for it. A lease from an earlier run is given back at its last free moment if the program has not started by then.

**Tried first.** No wait at all. Another model then lost bonds in three ways: the second try met a passing fault, or a process that only its restart mends, and a resumed lease ran out of memory beside the start's test.

**Rejected.** To cancel a running test for a lease. A backend that ignores a cancel is killed, and the lease's job with it. So a pressed lease from an earlier run shares the backend with the start's test.

**Test.** `a_lease_waits_only_while_its_job_still_fits` and `the_last_free_moment_leaves_time_for_the_give_back_and_never_comes_after_it`.

## The second try met the same fault

**Found by** an independent model, testing that fix. One backend's process stayed broken until it was restarted. Another failed for 1 s, late in a job of 30 s. Both lost bonds.

**Cause.** A test does two things besides testing: it outlasts a passing fault, and its failure replaces the process. A second try that went first had neither.

**Fix.** Such a try comes after a pause and a restart with no test (`honest/second_try.rs`). One that fails in under a tenth of the first try's time does not count, and the pause doubles.

**Rejected.** To restart at once: any operator's bad job would then kill its neighbours. So the restart waits for them, and is left out if one is proved. To use all the spare time as the pause: every accident would lose its race.

**Cost.** After a failure that was the job's own fault, a sound program is restarted, and the job goes back that much later.

**What remains.** A lone job that is answered with `failed` still has no second try, as the backend protocol says. A program that needs longer to start than the lease can spare is not restarted.

**Tests.** `simulated/second_tries.rs`, and `a_process_is_replaced_on_request_only_if_it_has_had_a_job_and_there_is_time`.

## The give-back opened the breaker

**Found by** an independent model, reading that fix. Two leases that went back because the backend had not started counted as two failed jobs, so the daemon took no offers for 10 s.
Only a job that the backend was given counts now. The test is `jobs_that_a_starting_backend_was_never_given_do_not_count_against_it`.

## Two more waits outlasted the bond

**Found by** an independent model, testing daemons on real processes.

- A backend crashed under four jobs of 50 s, with 84 s left. Three waited a quarter of their leases for their turns, and were slashed. That wait ignored the time left. And a known machine's lease is only twice its time to due, so two fifths are too little for a long job.
  Every optional wait now keeps the time to due. The cost is that more second tries run together. The test is `no_second_try_waits_for_its_turn_until_it_is_too_late`.
- A restarted daemon kept a lease whose backend greeted and then failed its test, and any lease of a program. Both now go back at the last free moment, with no objection.
  So does one whose backend's test is merely long. The test is `a_lease_goes_back_for_nothing_if_its_backend_greets_and_passes_no_test`.

On a line with a round trip of 0.85 s, the same model saw the give-back of the last free moment come too late. The daemon took the coordinator's time for the present.
It now times its question, and allows for that. The test is `a_give_back_at_the_last_free_moment_is_in_time_on_a_long_line_too`.

**Since [closed](../panel-waits-for-its-members.md).** The market counted the give-back of an untried job as a failure. An independent model restarted both daemons of a fleet just after their claims, and a sound batch was shown as failing.
The give-back stays, since a slash is worse than a mark that a proof clears. The cause `out_of_time` would not count, but it also feeds the daemon's estimates, and is untried.
