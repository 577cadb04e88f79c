# A repeated claim ended before finality

**Fixed.** Found by an independent model, testing the bridge.

**How it showed.** A claim or an escape was killed once its transaction was mined. Its repeat ended at once with status 0 and "nothing to claim". A reorg then dropped the payment.

**The cause.** Debts were looked up at the latest block, and with none there, nothing was waited for.

**The fix.** A debt is one that the finalized block has not paid. If the node lacks that state, every debt is followed until a finalized block shows it paid.

**What it cost.** On a node without the finalized state, a claim with nothing to claim waits for finality.

Test: `a_repeated_claim_waits_for_finality_and_pays_again_what_a_reorg_drops`.
