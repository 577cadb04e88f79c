# One lost proof ended all changes of members, and a sole copy was never copied

**Found by** two independent models, one testing the data plane and one the operator's tools.

**How it showed.** With one final proof lost, every node showed `repairing` for good, no `replace` ended, and no history after it was sealed. With a backend's pruned proof at one copy, the other members never took it.
[Custody](final-before-safe.md) stops both from arising. Networks that 0.2.0 left so still had to mend, and a lost blob of an open batch froze the members in the same way, until its operator chose to abandon.

**Cause.** A thing was held or still to be fetched. Nothing could say that it was gone, since a failed fetch may be a silent peer or a failed read.

| option | verdict |
|---|---|
| A majority's reports write it off, in the log | Not built. With one member wiped, one behind and the holder rebooting, a majority truly lacks a proof that exists. It also needs market state that a liar could fill, for batches that the market has forgotten |
| A command for operators | Not built. Nobody knows better than the nodes what is on their disks |
| Believe one peer under `--trust-disk` | Not built. The flag is gone by the time that the release is upgraded |
| **Each node takes a census of all members** | Chosen. It needs no agreement, since every node sees the same disks, and one member that has the proof, or cannot tell, is enough to stop it |

**Fix.** `storage/archive/census.rs` and `losses.rs`. A write-off deletes nothing and is undone by any copy that turns up, so it may rest on workers that are down: a coordinator cannot tell those from workers that are gone.
A dead member would stop the census, and so its own replacement. So one that an agreed change removes is passed over after a minute of silence.

**What is left.** A second dead member, which the change does not remove, stops the census until it is back or is removed too.
A wiped node that takes up its own store does not learn what its volumes lack, so it names no loss from before and does not look for it. A liar that has the only "copy" of an unnamed, pruned proof is believed, where the true one is lost anyway.

**What the fix broke.** An independent model, testing it, had every worker's reads fail for minutes, and replaced two members meanwhile. They left with the only copies of acknowledged witnesses.
A worker's reply now tells a failed read from absence, in an attachment that release 0.2.0 ignores (`nothing_is_written_off_while_a_worker_that_may_have_it_cannot_read`).
The same loss with every worker *switched off* has [an entry of its own](leaver-with-an-absent-worker.md).

**Tests.** `tests/storage/lost.rs`, `history_is_sealed_past_a_lost_keepsake_also_by_a_wiped_node`, `a_dead_member_is_replaced_though_nobody_abandons_a_batch_whose_proofs_are_lost`.
