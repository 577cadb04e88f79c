# A command whose sends are all refused as underpriced waits for ever

**Found by** an independent model, testing the bridge's fixes.

**How it showed.** After 150 s and 49 refused sends, with nothing in the pool, `wallet deposit` still waited. It prints each refusal.

**Cause.** In `ethereum/poster.rs` the looks between two sends succeed, which resets its patience.

Those looks waited three blocks for an offer that no pool held.

**Fix.** Such an offer is not waited for. The next look sends again, so every look fails until one is taken.
To let only a taken send renew the patience would have ended a command after 30 s, before its second and higher offer, which came after 36 s.

**Cost.** Against such refusals the tip reaches its bound, three times the going one, in five looks and not in fifteen blocks.

**Test.** `no_look_succeeds_while_every_transaction_is_called_underpriced`.
