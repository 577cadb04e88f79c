# A batch behind a failing one had an estimate, and no warning

**Found by** an independent model, testing pairs of features.

**How it showed.** Its quote and its status named a time within the window. It was late, since batches become final in order.

**Cause.** Of the earlier batches, an estimate asked only whether their proof systems were suspended.

**Fix.** A failing one takes the estimate away too.

**Cost.** None.

**Test.** `nor_has_a_batch_behind_it_or_a_quote`.
