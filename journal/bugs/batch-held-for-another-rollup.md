# Input that crashed a backend held up another rollup's batches

**How it showed.** By reading, and then by the tests, in two ways. A rollup copied another's profile and state, and sent a batch that killed the checker.
The other's batches then had to rest as well. And after a node's restart, a made-up profile that hung the checker held up every rollup's first batch.
That took no account.

**Cause.** The [pool of checkers](new-accounts-restart-checkers.md) was not told whose batch it had. It took the profile and the state for the sender,
and validated a profile that it had not seen pass in the one process that anybody may use.

**Fix.** `ProofSystem::describe_for` names the rollup, which is the sender of both calls. The list of profiles that have passed is gone.

**Cost.** None. The backend's program is told nothing new.

**Test.** `a_batch_that_kills_a_checker_holds_up_no_rollup_with_the_same_profile_and_state`,
`a_made_up_profile_that_hangs_a_checker_holds_up_no_rollup_s_first_batch`
