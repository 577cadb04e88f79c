# A repeat of a request that had applied got `not_authorized`

**How we knew.** An independent model, testing the core from outside, replaced a hot key that had signed a batch, a claim, a delivery, a give-back and an abandon.
The same bytes were then refused by every coordinator, in 3 runs of 3. Our outside checker excused exactly that answer.

**Cause.** Each preview judged the signer before it looked for an earlier answer.

**Fix.** One place, `gateway/repeats.rs`, turns a refusal into an answer. For `not_authorized` it asks what the account's own key would get, and gives that only if it is the receipt
of something that has applied. If history cannot be read, the answer is `unavailable`. The checker's excuse is gone.

Reordering the five previews was the other option. But the market cannot see history, and history has a receipt for any give-back or claim of an ended lease. A revoked key would have got those too.

**Cost.** Records do not name the signing key. So any key that signed an applied request again, in the account's name, got its receipt, [until a later fix](stranger-gets-a-receipt.md).

**Test.** `crates/coordinator/tests/simulated/repeats.rs`.
