# A node served the history that a restore had given up

**Found by** an independent model, testing restores on real processes.

**How it showed.** Every node was restored from a backup, and the network went on. One node then came back with a disk from after that backup and before the restore. It called itself whole, and served the old ledger, batches and final proofs for good. No fork was reported. In one run the other two members were then removed, and six payments and four final proofs were gone.

**Cause.** A restore uses Raft's terms again, so the peers' snapshot looked like a continuation, and was taken. The market was then right. History kept its pages and filled the gap after them, and nothing compared the link at the gap's start with the page before it.

**Fix.** `lineage.rs`: each edge of a gap must be on the chain. A peer is asked for that page at once. If none has it, the chain is followed back from the head. The last fill of a gap, a new volume, and a replay that reaches the table's end each compare too. A node that finds a false edge serves nothing from its table, sets it aside as damaged, and takes up its store's catalog afresh.

| option | why not |
|---|---|
| Compare only when the gap closes | The dead pages are served for as long as repair takes, and a store's catalog can cover the gap with no fill |
| Take a peer's word that the edge is false | One liar could have a sound table given up |

**Wrong guess.** That the store's catalog could be taken up again by its last volume. The node had by then sealed true volumes after the false ones, so it took up both, for ever.
And that a peer with the same last page proves an edge. A second independent model restored a disk whose dead history was idle: it claimed that true pages were empty, and a volume closed the gap. A volume's link is now followed back too.

**Second fix.** The dead pages were still served between the snapshot and the check. And an edge was worked out from the last page before a gap, so a stretch with no page had none, and its node was never whole.
Now the write that takes up a snapshot also saves how far history had come, and its head. Until the chain has been followed back to that, readers take all before it for a gap, and a final proof is served or sealed only if it matches its batch's record.
We had feared for a node with the only copy. But peers still copy those pages, since they check them.

**Cost.** From a snapshot until its gap has been read, older history needs two peers that agree. Two tests demanded that a node serve it with no peer in reach, which is just the state of a dead disk.
One now demands the refusal. The other gets its gap from a full disk, which raises no doubt.

**Left.** Both are by reading. A disk whose dead history is longer than the snapshot is compared only when the log has come as far. A node that loses its table while its catalog names dead volumes before true ones serves them until its next check of the edges.

**Tests.** `history_that_was_given_up_is_fetched_again_though_another_node_has_it_too`, `a_disk_whose_catalog_names_history_that_was_given_up_serves_none_of_it`
and `a_dead_history_is_served_at_no_moment_after_the_snapshot`, `a_dead_stretch_with_no_page_between_two_gaps_hides_no_entry`,
`a_dead_history_s_pointer_hides_no_true_entry_at_an_earlier_page`

**Since 0.4.0** a rollback [starts a generation](../generations.md), and such a disk is set aside before it is read.
