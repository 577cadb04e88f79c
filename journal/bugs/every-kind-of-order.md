# Stake moved twice, and settings that had been made were refused

**Found by** reading the SDK against its promise, and by a seeded test of every kind of request.

**How it showed.** A stake and then its unbonding were cancelled under one nonce. The stake's copy applied, and its repeat staked again. An acceptance of a rollup lost its answer, the account signed an offer, and
the repeat was refused though the account operated the rollup. By reading, a setting's repeat was also refused when it lacked the fee, after a handover, or after a clash of nonces.

**Cause.** A table guessed which order undoes which, even among orders of which only one can apply. Only four settings were compared with the state before a refusal.

**Fix.** Only an order under a later nonce undoes another. The table for settings is gone: a setting stays in doubt until it is given again, and an exhaustive match then reads from a majority whether it holds.

**Cost.** One more read for a refused repeat.

**Test.** `success_means_done_and_refused_means_never_for_every_kind_of_request` plays all twelve orders, batches, abandons and both consents, from five terminals, beside amendments, handovers, lost answers and delayed copies.
It demands that each kind was done, refused and left in doubt. A new kind does not compile until it has an arm. Its command line is a model, a new signer for each call. Uploads and an `Operator`'s look-ahead are not played.
Also `an_order_that_never_applies_undoes_no_order_under_its_own_nonce`.

**A wrong guess.** The test first took a faucet's order for an amount, and blamed a repeat that succeeded because a transfer had filled the account. It names a state.
