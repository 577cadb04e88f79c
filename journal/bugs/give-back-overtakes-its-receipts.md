# A give-back that all had in the free time was slashed

**Found by** an independent model, testing the core with round trips of 150 ms and no fault.

**How it showed.** A prover handed a give-back to all three coordinators, whose clocks then still showed up to 129 ms of its free time. 4 of 26 were slashed. Release 0.2.0 does the same.

**Cause.** The market priced a give-back by the receipts that it had by then. Receipts go in rounds of 200 ms, so the give-back's own record overtook them, and it was dated by its place in the log.

| option | verdict |
|---|---|
| Hold the record back for the receipts | Not built. Every job that is given back would wait a round longer |
| Price it again when receipts come | Not built. The lease would have to keep the request, and the coordinators their receipts for one that has applied |
| **Put each coordinator's date in its vote** | Chosen. The record has a majority's votes already |

**Fix.** `ClearanceVote.received_at` is the date that the receipt would have. The give-back counts from when a majority had it, by votes or by receipts. Only live votes count, so no gateway can save them up for a staller.

**Cost.** A few bytes in each vote.

**Left.** Only the first majority to answer is counted, and a vote lasts 2 s. Otherwise the receipts decide, as before. And the free time starts when the claim is logged. A job of under a second has only 100 to 400 ms, which on long links can end before its prover hears of the lease. Such a prover must give the job back before it claims.

**Test.** `a_give_back_is_dated_by_a_majority_s_live_votes_though_it_overtakes_their_receipts`. In one run each of the finder's script, 5 of 24 give-backs were not free before the fix, and 0 of 22 after.
