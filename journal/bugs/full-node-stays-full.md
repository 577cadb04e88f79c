# A full node could not delete what nobody needed, and never recovered

**How it showed.** Another program filled a node's disk. Its 80 MiB of batches became final on the others, and stayed on
it for good. It never became whole.

**Cause.** A circle. A node keeps every blob until its history and archive are whole, and making them whole did not even
begin without space.

**Fix.** A full node drops the blobs that no open work needs, once a majority of the members, not counting itself, has all
the history and final proofs so far (`storage/repair/surplus.rs`). It copies those later. And repair and the archive no
longer stop altogether on a full disk: only copying and assembling do. So nodes that all restart full still prune.

**Cost.** On a full node, which counts as failed anyway, inner proofs go before their retention ends. Short dead blobs
that share a segment with a live one still wait for it, since moving that one takes space.

**Test.** `a_full_node_deletes_what_a_majority_has_without_it_and_then_repairs_itself`,
`nodes_that_all_restart_full_still_delete_what_nobody_needs`.
