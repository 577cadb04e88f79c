# A backup whose log was cut short by one bad bit was called whole

**Found by** an independent model, testing the check of backups.

**How it showed.** One bit went bad in the length of an entry of the log, and the node was backed up. After a rollback to that file, a sole member disowned its whole history, with 40 final proofs.
One of three served the ledger that had been given up, until its new log had come as far.

**Cause.** A bad length looks like a torn tail, so the copy's log was cut there. The check sought the pages up to the log's head, and never asked whether history went further.

**Fix.** History that is ahead of its log counts as damage.

**Cost.** A disk that crashed with its history ahead of its log no longer begins a rollback without `--allow-incomplete`.

**What is left.** With that flag the history is still disowned. Cutting the table back to the log as a generation begins would save it, and was not tried.

**Test.** `data_whose_log_ends_before_its_history_is_not_whole`.
