# A backup of a damaged store was called whole

**Found by** an independent model, testing operators' incidents on 0.4.0.

**How it showed.** One bit of a running node's history was flipped. `backup` and `verify-backup` succeeded, and after a rollback the history of 1,800 log entries was on no node.

**Cause.** The history was copied unread, and the file's own hash covered the damage.

**Fix.** [The check](../backups.md#what-makes-it-whole) reads the whole table, and every blob that is needed, through their checksums. Damage in a journal silently ends the table there, which the chain of pages shows.

**Cost.** Each of the four commands reads all of the local history.

**Tests.** `data_that_lacks_a_final_proof_is_backed_up_and_rolled_back_to_only_on_purpose`, `the_history_of_another_log_does_not_count`.
