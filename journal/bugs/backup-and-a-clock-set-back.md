# A stopped node's backup claimed every acknowledged write

**How it showed.** A node's clock was an hour ahead. The node was stopped, its clock was corrected, and the others acknowledged a payment. Its backup then said "with all that was acknowledged before it was taken".

**Cause.** A backup is current if its log has a reading that the node made after it began. That was judged by the reading's time alone.

**Fix.** The reading must also be no later than the present. **Test.** `a_stopped_node_s_backup_is_not_current_though_its_clock_has_gone_back`.

**What held.** A leader that was cut off, or paused and cut off, while the others went on: none of eight backups claimed to be current.

**Still open.** A backup that is killed with SIGKILL leaves its draft: a hidden `.tmp*.unfinished` stays beside FILE, and no later backup removes it. After SIGINT or SIGTERM it deletes that.
