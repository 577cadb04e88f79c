# Refused replacements raised the tip

**Fixed.** Found by an independent model, testing behind a provider that kept the first transaction and allowed no replacement.

**How it showed.** After 75 blocks the settler paid a tip of 69 gwei, where the going one was 1.

**The cause.** "Underpriced" with a pending nonce was taken for a rival, though the pool held the poster's own first offer.

**The fix.** Nothing is outbid under a nonce at which the node has taken one of the poster's own. What displaces that is dearer, and is mined no later.
Asking for the transaction by its hash would not do, since a provider may hide it.

**What it cost.** Nothing. A poster that has restarted still takes its earlier transaction for a rival's, up to the user's cap.

Test: `only_a_rival_in_the_pool_is_outbid_and_not_the_posters_own_transaction`.
