# One coordinator makes `batch watch` say that a sound batch is failing

**How it showed.** By reading, and then by a test. An operator who sees `FAILING` may abandon the batch, and pay for it again.

**Cause.** `batch watch` put a batch's end to a majority, but printed a failure on one coordinator's word.

**Fix.** It prints a failure only if a majority's record has it. A failure can pass, so an event that the record no longer
shows is read from a majority's streams (`Client::agreed_event`). The SDK's own `watch_rollup` stays one coordinator's word.

**Cost.** One more call to a majority when a failure begins or ends.

**Test.** `one_coordinator_cannot_tell_a_watcher_that_a_batch_is_failing`.
