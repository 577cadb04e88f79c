# A backup of a repairing node claimed all that was acknowledged

**Found by** an independent model, testing the operator's tools of 0.4.0.

**How it showed.** A node that had been away was backed up as soon as it served. After a rollback to that backup, 208 of 300 final proofs were gone. From a wiped node, the whole ledger was.

**Cause.** A backup counted as current once its log had a new reading. A node logs readings while it is still fetching history and proofs.

**Fix.** [The check](../backups.md#what-makes-it-whole) follows the chain of pages, and seeks each page's proofs. The command waits while proofs arrive, and otherwise says what is lacking and fails.

**Cost.** Such a node cannot be backed up without `--allow-incomplete`. Nor can a node that was stopped in the moment between a batch's finality and its archiving, until it has run again.

**Tests.** `pages_and_proofs_that_repair_has_yet_to_fetch_are_missed`, `data_that_lacks_a_final_proof_is_backed_up_and_rolled_back_to_only_on_purpose`.
