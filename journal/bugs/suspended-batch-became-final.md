# A batch of a suspended proof system could become final

**How it showed.** By reading the change of terms against the promise on suspensions.

**Cause.** A suspension ended the system's leases, and relied on that to stop finality: a rollup's oldest batch could get no root.
But after a change of terms the oldest batch can have another system. When that batch became final, so did the proved batches behind it, on proofs that might be unsound.

**Fix.** Finality stops at a batch whose system is suspended. A resumption finalizes the batches that have waited.

**Cost.** One more look at the oldest batch for each root.

**Test.** `a_proved_batch_of_a_suspended_system_is_final_only_after_the_resumption`. The market's fuzzer now checks every final batch.
