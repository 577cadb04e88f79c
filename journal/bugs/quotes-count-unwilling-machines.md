# Quotes counted machines that would never take the batch

**Found by** an independent model, reading the project's records.

**How it showed.** A batch that no machine would take had an estimate of 43 s.

**Cause.** A quote took the whole fleet's capacity, and did not know that a program needs a capability.

**Fix.** Quotes and batches' estimates count the willing machines, and assume no better pace than the best of those.

**Cost.** The estimate of a batch that needs a capability, or that some machine declines, reads the whole fleet.

**Left.** A quote still ignores the old system's batches after a change of terms. Why those of `real-time.toml` are too hopeful is not traced.

**Test.** `a_quote_counts_only_the_machines_that_would_take_the_batch`.
