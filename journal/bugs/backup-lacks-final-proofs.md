# A backup under load had final batches without their proofs

**Found by** an independent model, testing the operator's tools of 0.4.0.

**How it showed.** Three coordinators with workers were backed up under load, and `verify-backup` said "is whole". After a rollback, up to three batches were final with no proof, and could never be proved again.

**Cause.** The log is copied half a second after the history. Only a majority stores a final proof before the log names it. Any other node gets it afterwards, into the history that had been copied already. The tests stopped the load first, or used short proofs.

**Fix.** [One check](../backups.md#what-makes-it-whole) applies the copied log, and seeks every proof that it calls for. Those that the copy lacks are taken from a later copy of the history.

**Cost.** A backup writes the data twice, and the history a third time if proofs were lacking. `verify-backup` needs room for a copy of the data. Under load on a busy machine, with files of 6 to 60 MB, `backup` took 1.2 to 2.2 s where it had taken 0.8 to 1.0 s, eight times each in turn. `verify-backup` took 0.4 to 1.0 s. It found proofs lacking in four of the eight old files, and in no new one.

**Tests.** `a_backup_under_load_has_the_proof_of_every_batch_that_is_final_in_its_log`, `a_proof_that_only_the_log_calls_for_is_missed_and_then_taken_from_a_later_history`.
