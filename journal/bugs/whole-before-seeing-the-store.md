# A node said that it was whole before it had looked into its store

**Found by** an independent model, listing the known limits. The guide admitted it.

**How it showed.** A wiped node took up its catalog, and was whole at once, though the bucket lacked volumes. So was a node that had moved to an incomplete copy of its bucket.
An operator, or a change of members, could then let the last other copy go. While a store that had lost everything was mended, its node was whole between any two finds of the scrub.

**Cause.** The catalog, which says what was once stored, counted as evidence of what is there.

| option | |
|---|---|
| Wait for the scrub | One volume a second is 17 hours for each terabyte |
| Read every volume's index | 25 kB for each volume. In the test of a wiped node's traffic it took 72 kB of an allowed 58 |
| `HEAD` | A server may answer it from its records, with the bytes gone |
| **Read every group, and every volume's length and last byte** | Chosen |

**Fix.** The node takes that inventory after each start, after it takes up a catalog, and after any damage (`cold/inventory.rs`). A row in the table keeps a doubt across restarts.
A node with no doubt that starts during an outage is whole after 10 s, as one that ran on through it would be. But it then vouches for its history neither to a change of members, nor to a peer that would give up a damaged table or a group.

**Cost.** One request for each volume at each start, 32 at a time: by arithmetic, 45 s for each terabyte at 20 ms. A change of members waits for an outage of the store to end.

**Limit.** An altered byte is still found only when its block is read.

**Test.** `no_node_is_whole_before_it_has_seen_every_object`, `a_restart_in_an_outage_does_not_forget_that_objects_are_missing`, `a_node_whose_store_is_out_does_not_vouch_for_all_of_history`.
