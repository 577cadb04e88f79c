# With every history store out, a number that is used again needs its epoch

**Found by** an independent model, testing the fixes of repeats and of the settler. **It is open.**

**How it showed.** `batch abandon kestrel/2`, and then the replacement's `batch submit --sequence 2`, ended with 5. Both worked with the epoch, which the message does not say. It takes an earlier abandon, and more batches than `max_backlog_limit`. Release 0.4.0 did not have this: it came with [the fix of repeats](repeat-after-an-abandon.md), which stays, since the old bug lost money.

**Cause,** from reading. `first_possible_epoch` in `cli/options/repeats.rs` reads the batch that is a whole backlog older, which has gone to the store.

**A fix to try.** Search from the first epoch while there are few.

**Test.** The case `store_outage_stops_batches`, of the group `open`.
