# A forger whose delivery was its claim escaped by revoking its hot key

**How we knew.** Found by reading, and then shown by a test. The key is revoked while the coordinators check the proof.

**Cause.** A revoked key may be a thief's, so its forgery [costs only what an expiry does](revocation-voids-a-proof.md). The market got that by refusing the forgery, and
letting the lease expire. But a lease that a delivery claimed is never slashed for expiry, and an offer just lapses.

**Fix.** Such a forgery is taken if a majority's verdicts say that it came before the revocation. It is slashed by the bond (`market/commands/deliver.rs`).
A delivery that comes after the revocation still costs the owner nothing.

| option | verdict |
|---|---|
| Slash that lease at its expiry | Not built. The evidence of an expiry is a signed claim, and there is none. A gateway that drops the bytes would also cost a bond |
| Take the forgery on a majority's receipts, as a valid proof is taken | Not built. A coordinator withdraws its receipt once it has found the forgery, and a check under 250 ms has no receipts |
| The whole slash for forgery | Not built. An owner who revokes a stolen key would lose more than under an ordinary lease |
| **The bond, on the dates in the verdicts** | Chosen. It needs no new state |

**Cost.** A rule changes, and no format. Where no rollup has paid for a proof's length, the slash is at least the price of keeping the evidence.
Otherwise a bond could buy more disk than it pays for.

**A second escape, found in review.** The market forgot a revoked key at once unless an offer locked a bond, and a lapsed offer locks none. So a forger could deliver
just before its offer lapsed, and revoke just after. A prover's former keys are now kept for at least the 150 s of a receipt. To escape, a check must outlast that, and the forger must change its keys again meanwhile.

**A third, found by an independent model that read the market.** That period had been replaced by the age of the prover's oldest offer, and [a withdrawn offer](forger-ends-its-offer.md) is in none of the prover's lists. So a forger ended its offer, then revoked its key, and kept its bond.
While a prover has such an offer, its former keys are now kept for `longest_slash_delay`, the longest that the offer can wait.

**Tests.** `a_forger_is_slashed_though_it_ends_its_offer_and_then_revokes_its_key`, `a_forger_is_slashed_though_it_revokes_its_key_once_its_offer_has_lapsed`, `a_forger_whose_check_is_slow_is_slashed_though_it_revokes_its_key`, `a_forgery_that_no_majority_had_before_the_revocation_costs_the_owner_nothing`,
`a_forgery_that_is_its_claim_costs_the_bond_if_its_key_is_revoked_during_the_check`
