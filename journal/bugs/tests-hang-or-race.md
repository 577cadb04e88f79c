# Tests could hang with no limit, or fail for starting too early

**How it showed.** One test hung for good when its daemon idled, and named nothing.
`a_coordinator_with_two_names_is_listed_once` failed in one of five starved runs.

**Cause.** Tests waited for commands, drills and batches with no limit. `Network::found` returned before its nodes served.

**Fix.** `coppice_testbed::run_within` and `wait_within` give each command a limit, and fail with what it printed. A test that
fails prints its processes' logs. `Network::found` waits for `coppice status --wait`.

**Cost.** None.

**Test.** `a_command_that_hangs_fails_its_test_and_is_named`.
