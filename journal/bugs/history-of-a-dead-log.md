# A node served the history that a restore had given up

**Found by** an independent model, testing restores on real processes.

**How it showed.** Every node was restored from a backup, and the network went on. One node then came back with a disk from after that backup and before the restore. It called itself whole, and served the old ledger, batches and final proofs for good. No fork was reported. In one run the other two members were then removed, and six payments and four final proofs were gone.

**Cause.** A restore uses Raft's terms again, so the peers' snapshot looked like a continuation, and was taken. The market was then right. History kept its pages and filled the gap after them, and nothing compared the link at the gap's start with the page before it.

**Fix.** `lineage.rs`: each edge of a gap must be on the chain. A peer is asked for that page at once. If none has it, the chain is followed back from the head. The last fill of a gap, a new volume, and a replay that reaches the table's end each compare too. A node that finds a false edge serves nothing from its table, sets it aside as damaged, and takes up its store's catalog afresh.

| option | why not |
|---|---|
| Compare only when the gap closes | The dead pages are served for as long as repair takes, and a store's catalog can cover the gap with no fill |
| Take a peer's word that the edge is false | One liar could have a sound table given up |
| Serve nothing from before a gap until its edge is checked | A node with the only copy of those pages would serve none while its peers repair |

**Wrong guess.** That the store's catalog could be taken up again by its last volume. The node had by then sealed true volumes after the false ones, so it took up both, for ever.
And that a peer with the same last page proves an edge. A second independent model restored a disk whose dead history was idle: it claimed that true pages were empty, and a volume closed the gap. A volume's link is now followed back too.

**Left.** The dead pages are served between the snapshot and the check: about a second, and the time to read the gap once. The node is not whole meanwhile.

**Tests.** `history_that_was_given_up_is_fetched_again_though_another_node_has_it_too`, `a_disk_whose_catalog_names_history_that_was_given_up_serves_none_of_it`
