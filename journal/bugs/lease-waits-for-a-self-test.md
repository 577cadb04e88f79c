# A lease in hand waited for a self-test

**Found by** an independent model, testing daemons and backends on bad hosts.

**How it showed.** A backend needed 30 s for any leaf. After one crash the daemon had 69 s left, spent 45 s on a self-test, and was slashed. A restarted daemon did the same. One whose backend no longer started kept a lease that it could have given back for nothing.

**Cause.** One state, *fit for work*, gated both new claims and leases in hand. A test protects only the first: every proof is checked before it is delivered.

**Fix.** A lease waits only until the program takes calls. A test that a failure calls for stops claims at once, but begins after the second tries. A lease from an earlier run is given back at its last free moment if the program has not started by then.

**Rejected.** To cancel a running test for a lease. A backend that ignores a cancel is killed, and the lease's job with it. So a lease from an earlier run shares the backend with the start's test.

**Test.** `a_lease_from_an_earlier_run_waits_for_no_self_test` and `the_last_free_moment_leaves_time_for_the_give_back_and_never_comes_after_it`. Only the finder's script shows the order of test and second try.
