# A forger escaped by giving its job back through a lying gateway

**Found by** an independent model, reading [the first fix](give-back-overtakes-forgery.md).

**How it showed.** A node proposed the give-back without asking the others, while they were checking the forgery. The lease ended for nothing.

**Cause.** Only the gateway knew whether a majority had cleared the give-back.

| option | verdict |
|---|---|
| Refuse it while the log has receipts for a proof | Not built. The liar is quicker than the receipts |
| Refuse it without a majority's signed votes | Not built. Slow coordinators would then keep an honest give-back out, and cost its bond |
| **Apply it anyway, but keep its lease open without those votes** | Chosen |

**Fix.** Each clearance is signed, counts for 2 s, and goes into the record. Without a majority's, the job goes on at once, and the lease still takes a forgery's verdicts:
for `slash_delay`, or for as long as receipts last if any speaks of a proof (`market/lease/uncleared.rs`). That also covers verdicts that a fault has delayed.

**Cost.** A signature from each coordinator for each give-back, a kind of record, and a field of each lease. An honest give-back that takes over 2 s to reach the log has its bond back 10 s later.

An offer that nobody has claimed was [fixed later](forger-ends-its-offer.md).

**Tests.** `a_forgery_is_slashed_though_a_lying_gateway_asks_nobody_about_its_give_back`, `only_a_majority_s_live_votes_let_a_give_back_overtake_a_forgery`,
`an_early_give_back_that_nobody_has_cleared_is_still_free_and_earns_nothing`, `a_give_back_that_a_majority_has_cleared_ends_its_lease_at_once`.
