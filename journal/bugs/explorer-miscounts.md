# The explorer counted batches twice, and missed far rewinds

**Found by** an independent model, testing the explorer against the ledger.

**How it showed.** A page past a rollup's last batch said that 18 of its 3 batches were paid for. The orphan of a rewind by 55 batches was shown as an ordinary one.

**Cause.** The page took its `before` for the number of batches, and added the same ones at each refresh. Only the next 50 batches were searched for a rewind.

**Fix.** `before` is capped at the rollup's next batch. All later batches are searched, 500 a second, and the page says so until the search has ended.

**Cost.** An old batch's page reads up to ten pages a second while it searches. An index of rewinds would avoid that, but stored history has none.

**Test.** `a_far_rewind_orphans_a_batch_and_a_page_past_the_last_counts_each_once`.
