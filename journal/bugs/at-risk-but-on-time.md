# The list of batches at risk showed an overdue batch as not late

**Found by** an independent model, testing the core against its own record.

**How it showed.** With syncs of 600 ms, `ListBatchesAtRisk` said `late: false` just after a deadline, while `GetBatch` on the same node said `true`.

**Cause.** The reads of one rollup wait for its late marks. This read is of no one rollup, and did not wait.

**Fix.** It waits for the marks of all rollups.

**Test.** `no_read_that_begins_after_the_deadline_shows_the_batch_as_on_time`.
