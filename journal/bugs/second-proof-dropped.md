# A restored node kept only the first of two changes, and forked

**Who found it.** An independent model, testing the boot gate.

**How it showed.** The members grew from one to two to five. Node 0 was restored to the first era and node 1 to the second. A client showed node 0 both changes. It got the first from node 1, and the two then served without the other three. 3 runs of 3.

**Cause.** A node kept, saved and relayed one promotion.

**Fix.** It keeps the latest that counts beside the first, in `anchor.last-promotion.toml`, relays both, and serves only when it has both. From a member's chain it tries the last four changes too.

To keep only the latest would be simpler. But keys that the first change removed may be a majority of the old anchor, and can forge a higher serial. So the node waits for the members of the first change until it trusts an anchor that has it,
and for those of the latest only if that proof holds against that anchor too.

**Cost.** One more small file. Earlier releases ignore it.

**Test.** `a_restored_node_keeps_and_passes_on_the_latest_change_that_it_was_shown`.
