# A rollback preferred a disk that lacked its history to whole backups

**Found by** an independent model, testing the operator's tools of 0.4.0.

**How it showed.** The only surviving disk had been full, and had left history to the others. `rollback` called it newer than their backups. Then 30 of 40 final batches had no proof, and every node stayed `repairing`.

**Cause.** Only the ends of the logs were compared.

**Fix.** A disk gets [the same check as a backup](../backups.md#what-makes-it-whole) before the file begins with it. The operator chooses between moving it away and `--allow-incomplete`.

**Cost.** One read of the local history. **Test.** `data_that_lacks_a_final_proof_is_backed_up_and_rolled_back_to_only_on_purpose`.
