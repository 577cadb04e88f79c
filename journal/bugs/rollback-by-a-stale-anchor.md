# A rollback named the members of an anchor that was behind its log

**Found by** an independent model, testing the operator's tools of 0.4.0.

**How it showed.** A node could not save its anchor during a change of members, and was backed up. A rollback to that backup went by the earlier members, and told the newcomer that it was none.

**Cause.** The log was searched only for the eras that the saved anchor had.

**Fix.** [The check](../backups.md#what-makes-it-whole) applies the log, and so knows its last era. `rollback` takes that if it continues the saved anchor. For a log of release 0.4, only the saved anchor counts, as before.

**Cost.** None. **Test.** `a_rollback_goes_by_the_members_in_the_log_though_the_saved_anchor_is_behind`.
