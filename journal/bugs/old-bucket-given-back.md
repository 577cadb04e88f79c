# An old bucket brings nothing back to a node that has used another

**Found by** an independent model, testing history stores on real processes.

**How it showed.** Final proofs were only in a bucket that had been given up, and were written off. A node used a new bucket, and then got the old one back. 88 of 150 sampled proofs stayed lost, in one run of one.

**Cause.** The volumes are made again in the new bucket, without those proofs. `cold/adopt.rs` then keeps the catalog with more bytes. No object is deleted, and the old catalog is set aside in the old bucket.

**Open.** No fix has been tried. To keep the other catalog would lose what only the new bucket has. The two must be merged, volume by volume.

**Test.** `it_does_so_though_its_node_has_stored_more_in_another` is expected to fail.
