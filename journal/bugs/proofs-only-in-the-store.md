# Giving up the history stores lost final proofs

**Found by** an independent model, testing the history store on real processes.

**How it showed.** Each of three nodes repaired a lost disk. Each then gave up its store, one at a time, as the guide says. Between 1,521 and 2,441 of 3,000 final proofs
were then on no node, and every node said that it was whole.

**Cause.** A keepsake's pending row was deleted if the table *or the store* held it. After a repair the table had recent pages whose proofs were only in the store.
Without the store that table had no gap and no pending row, so nothing said that anything was lacking. The backlog goes in key order, so every node lacked the same proofs.

Three more ways led to the same state. They were found by reading.

- A forgery is kept under its digest. Evicting the first page that called for it deleted the copy that a later page needed.
- `vouch` read a copy, synced, and wrote that it held it. An eviction in between left that word with no bytes.
- An eviction deleted every keepsake that its pages called for, without seeing that the volume had it.

| option | |
|---|---|
| Look through the table when the store is removed | It mends this case. But a lost group, a rollback or an unread catalog also take volumes away, and each would need its own pass |
| **A rule of the table alone: what its pages call for is there, or pending** | The store is then never part of the argument. Gaps and pending rows name all that a node lacks |

**Fix.** `settle` copies a keepsake from the store before it deletes the pending row. A page with a forgery has a `Caller` row, and the table's writer deletes a forgery only with its last caller.
An eviction deletes only what it has read back, and waits for `vouch` and `settle`. A table that has or had a store is looked through once (`history/stocktaking.rs`), and what 0.2.0 left out becomes pending.
That pass waits until the node is in service, since a node that is not may still hand its table to the earlier release.

**Cost.** One row for each forgery. A repaired node reads its recent proofs from its store. After the upgrade, a node that has or had a store reads its pages and keepsakes once, and is `repairing` meanwhile.

**Wrong guess.** The first test of the pass also passed without it: the node still had the blobs, and made the proofs again.

**Test.** `repaired_nodes_that_give_up_their_stores_lose_no_final_proof`, `a_node_that_release_0_2_left_without_proofs_finds_that_out`,
`a_forgery_stays_on_the_disk_for_as_long_as_any_page_that_calls_for_it`. The race in `vouch` has no test of its own.
