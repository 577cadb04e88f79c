# A forger whose delivery was its claim escaped by ending its offer

**Found by** an independent model, reading [the fix for leases](give-back-through-a-lying-gateway.md).

**How it showed.** The forger gave the offer back through a lying gateway before a majority's receipts were logged. The verdicts then found no lease.
Two more ways needed no liar: to claim the lapsed offer once its job had gone to another, and to let newer offers lapse until the market dropped it.

**Cause.** Only a lease with a bond was kept for verdicts. But a slash for forgery needs no bond: it reaches free and unbonding stake.

| option | verdict |
|---|---|
| Slash after the offer has ended | Not built. History would have a slash beside a record that says `cancelled`, and every loser's proof would need a check |
| Keep the offer only if a receipt speaks of a proof | Not built. The forger is quicker than the receipts |
| Make it a lease at the first receipt | Not built. One lying coordinator could then hold any job up |
| **Keep it as a lapsed offer that cannot be claimed** | Chosen |

**Fix.** Each ending that the prover can bring about *withdraws* the offer (`market/lease/withdrawn.rs`). So do an abandon, and a rival's win when it is overdue, if any receipt speaks of a proof.
A rival that wins before the offer is due still ends it, as it ends a lease.

**Cost.** Two fields of each lease. The record of a declined claim, or of an uncleared pass, comes up to 10 s later. No slot or stake is held meanwhile.
A job keeps its newest 64 such offers, and 64 older ones for whose proofs a receipt is logged. At first it kept only the newest, so 64 friends could push any forger's offer out.

**What is left.** A rival's win before the offer is due ends it, as it cancels any lease. And before any receipt is logged, the offer can end by a later win, or under 64 newer ones. So can an offer under 128 newer ones with receipts.

| option | verdict |
|---|---|
| Withdraw every overdue offer at a win, with a receipt or without | Built, and the market's stories passed. Not kept: each honest loser would be told of a lapse and not of a cancellation, and its batch would close 10 s later. A forger that can time its rival has it win before the offer is due |
| Keep every withdrawn offer | Not built. They lock no bond, so the state would have no bound |

Since release 0.4 an early win ends neither an offer with any receipt for a proof, nor a lease with a majority's: see [making good](../making-good.md).

Such a forgery is never accepted. It goes unpunished, and has cost one check.

**Tests.** `no_way_of_ending_an_offer_saves_its_forger` and the three around it, and on whole nodes `so_is_a_forgery_that_was_its_offer_s_only_claim`.
Also `a_crowd_of_withdrawn_offers_pushes_out_none_whose_proof_has_a_receipt`. `a_forger_is_slashed_though_its_offer_ends_before_any_receipt_is_logged` is expected to fail.
