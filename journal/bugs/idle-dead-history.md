# A disk from an idle history that was given up omitted payments

**Found by** an independent model, testing [the fix for a dead history](history-of-a-dead-log.md) on real processes.

**How it showed.** Every node was restored, and the network went on. One node then got a later backup from before that restore, and nothing had been written between the two backups. It called itself whole, and left an acknowledged payment out of an account's ledger. 3 runs of 5, each with a history store.

**Cause.** The disk's last page was a true one, so a peer vouched for it. What was false was that the entries after it had no pages. Only the last fill of the gap compared that, and the store's catalog closed the gap with no fill.

**Fix.** If the store has the start of a gap, the edge is compared with the store's volume, and not with a peer's page. Edges are checked once more when no gap is left. A table with no page at all has an edge too.

**Cost.** Such a node reads up to one volume's pages twice before it is whole. If its store is out, it follows the chain through its peers.

**Left.** A stretch with no page, between two gaps of the table, has no edge and is not compared. That was found by reading, and has no test.

**Wrong guess.** The first test passed without the fix. It had the omitted payments in the same volume as the gap.

**Test.** `a_disk_from_an_idle_history_that_was_given_up_omits_nothing_though_the_store_has_its_gap`
