# After a reboot, one peer could overwrite committed entries

**How it showed.** By reading, and then in a test. A node that had rebooted took a message that replaced entries which it had
applied, back to its last snapshot. One member, or a removed key that it did not know of, could send that.

**Cause.** The check for forks needs the commit point. That was only in the watermark, which a reboot erases.

**Fix.** The log takes a record of the last applied entry with each sync. If no sync comes within 0.1 s, it makes one.
A start reads that back, for the check alone: Raft still waits for a leader before it applies anything.

A power cut can still take the last 0.1 s of that knowledge. The node is then like one to which the leader's word had
not yet come, as any follower is for a moment. A sync before each apply would double every commit's wait, and leave that as it is.

**Cost.** One small record for each sync, and up to ten more syncs a second. The log's files, which end after 1,024
records, end sooner.

**Test.** `a_rebooted_node_still_refuses_a_fork_of_what_it_had_applied`, `the_commit_point_and_the_incarnations_are_read_back`
