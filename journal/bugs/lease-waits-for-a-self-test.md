# A lease in hand waited for a self-test

**Found by** an independent model, testing daemons and backends on bad hosts.

**How it showed.** A backend needed 30 s for any leaf. After one crash the daemon had 69 s left, spent 45 s on a self-test, and was slashed. A restarted daemon did the same. One whose backend no longer started kept a lease that it could have given back for nothing.

**Cause.** One state, *fit for work*, gated both new claims and leases in hand. The wait had no bound.

**Fix.** A lease waits for a test only until two fifths of its time are left. A test that a failure calls for stops claims at once, but begins after any second try that has no time for it. A lease from an earlier run is given back at its last free moment if the program has not started by then.

**Tried first.** No wait at all. Another model then lost bonds in three ways: the second try met a passing fault, or a process that only its restart mends, and a resumed lease ran out of memory beside the start's test.

**Rejected.** To cancel a running test for a lease. A backend that ignores a cancel is killed, and the lease's job with it. So a pressed lease from an earlier run shares the backend with the start's test.

**Test.** `a_lease_waits_only_while_its_job_still_fits` and `the_last_free_moment_leaves_time_for_the_give_back_and_never_comes_after_it`. Only the finder's script shows the order of test and second try.

**Open, with no test.** A second try that goes first begins at once, on the process that has just failed. An independent model lost bonds that a restart or a short pause would have saved.
