# A page of batches showed a final batch above an open one

**Found by** an independent model, testing the core against its own record.

**How it showed.** With no fault, 6 of 371,000 pages that were read while a run of batches became final were wrong, such as `722` final above `721` open.

**Cause.** Each batch was read by itself, and the promise rested on reading them in turn from the newest down. The fix for distant history stores read 16 at once.
A read that finds the market locked waits, so a later one could overtake it.

**Fix.** One look at the market gives the page's numbers and every batch that the market has. Only final batches are read afterwards, and those never change.
So the order of the reads no longer matters, and an abandon during the read cannot mix two epochs either.

**Test.** The guard `final_above_open`, on real processes. It takes a race of two threads, so no simulated test shows it, and CI has none.
