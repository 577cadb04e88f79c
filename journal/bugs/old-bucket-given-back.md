# An old bucket brings nothing back to a node that has used another

**Found by** an independent model, testing history stores on real processes.

**How it showed.** Final proofs were only in a bucket that had been given up, and were written off. A node used a new bucket, and then got the old one back. 88 of 150 sampled proofs stayed lost, in one run of one.

**Cause.** The volumes are made again in the new bucket, without those proofs. `cold/adopt.rs` then keeps the catalog with more bytes. No object is deleted, and the old catalog is set aside in the old bucket.

Reading showed a second case, which a test then reproduced. A sole coordinator was restored from an older backup, went on, and was restored from a newer one. To judge the store's catalog it needed pages that only its own volumes had, and it did not look there.

**Fix.** The parts of a catalog that gives way go on a signed list in the bucket (`cold/former.rs`). They are repair's last source, after the peers. A page is checked by the chain, a forgery by its digest, and a final proof by the record of its batch beside it, so nothing of a dead history is taken.
Adoption and sealing also read pages from the node's own volumes.

| option | why not |
|---|---|
| Keep the other catalog | That loses what only the new bucket has |
| Merge the two, volume by volume | Their volumes end at different pages, and the groups of one are in a bucket that is out of reach |

**Cost.** One more request a minute. The list grows by at most a catalog each time that one is set aside.

**Tests.** `crates/coordinator/tests/storage/history_store/old_bucket.rs`
