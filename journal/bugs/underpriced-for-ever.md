# A command whose sends are all refused as underpriced waits for ever

**Found by** an independent model, testing the bridge's fixes. **It is open.**

**How it showed.** After 150 s and 49 refused sends, with nothing in the pool, `wallet deposit` still waited. It prints each refusal.

**Cause,** from reading. In `ethereum/poster.rs` the looks between two sends succeed, which resets its patience.

**A fix to try.** Let only a send that was taken reset it.

**Test.** The case `underpriced_for_ever`, of the group `open`.
