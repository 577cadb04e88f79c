# Honest provers were slashed when every read of their batch hung

**Found by** an independent model, testing [the fix for failed reads](unreadable-batch-slash.md) on real processes.

**How it showed.** Reads of the blob store hung for 30 s on all three coordinators. Stock daemons lost three to five bonds.

**Cause.** Inputs were reported missing only after a read had ended in failure.

**Fix.** A blob whose read from the coordinator's own disk has taken 2 s is reported too, for as long as the disk hangs.
Reporting every blob of a slow disk would have excused stallers whose inputs nobody had asked for.

**Cost.** While a majority's reads of one batch take over 2 s, its stallers are excused as well.

**Test.** `a_leaf_s_prover_keeps_its_bond_if_every_read_of_the_batch_hangs`
