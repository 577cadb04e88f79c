# A rollback to too old a backup spoilt the right one

**Found by** an independent model, testing the daily use of 0.4.0.

**How it showed.** A network with a bridge was rolled back to a backup from before its latest sheet. The nodes said that the guardian must freeze the bridge. A second rollback, to the right backup, said `Installed`, and nothing served.

**Cause.** `rollback` never read the chain. And a later generation counts as newer than any log, so the other members' useless copies took the right backup's place in the file. `restore` also judged membership by the anchor that had been rolled back.

**Fix.** [The check of a backup](../backups.md#what-makes-it-whole) names its sheets. Before a file begins with a node's data, `rollback` holds those against the contract's latest. Data that lacks it is refused. If an earlier rollback made that data, it gives way to the file's backup instead, and is set aside.
Without a bridge nothing shows which of two generations is the mistake, so the later still wins, and the command says how to undo it. `restore` goes by the later of two anchors, and asks for a new folder if they have parted. The nodes now advise another rollback before a freeze.

**Cost.** A member whose data begins the file needs its Ethereum node, or `--allow-incomplete`. The others still sign offline.

**Tests.** `a_rollback_to_before_the_latest_sheet_is_refused_and_if_it_is_forced_can_be_undone`, `a_rollback_to_too_old_a_backup_is_undone_by_one_to_the_right_backup`.
