# A worker whose name has a space did not follow its coordinator's move

**Found by** an independent model, testing the runbook on real processes.

**Cause.** The lines of `anchor.workers` were split at every space, so the name's second word was taken for the place. The list of other members' revoked workers had the same mistake, and forgot such a name at a restart.

**Fix.** Only a name may have spaces, so each line is split from its ends.

**Tests.** `the_names_of_workers_outlast_a_restart`, `the_name_that_another_member_has_revoked_may_have_a_space`
