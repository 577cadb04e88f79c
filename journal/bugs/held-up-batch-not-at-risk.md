# A suspended or failing batch was not listed as at risk

**Found by** two independent models, one testing clients' records against the promises, and one the explorer.

**How it showed.** `GetBatch` gave a suspended system's batch no estimate, and `ListBatchesAtRisk` was empty. A failing batch kept an estimate a few seconds ahead,
so the explorer said that every rollup was on course.

**Cause.** The two reads each made their own view, and only one knew of suspensions. Neither knew of failing.

**Fix.** `Market::outline` alone decides whether a batch has an estimate. A batch behind one that is held up still has one, but the list gives the oldest.

**Test.** `a_batch_of_a_suspended_system_is_listed_as_at_risk` and `a_failing_batch_has_no_estimate_and_is_listed_as_at_risk`.
