# After a reboot, one peer could overwrite committed entries

**How it showed.** By reading, and then in a test. A node that had rebooted took a message that replaced entries which it had
applied, back to its last snapshot. One member, or a removed key that it did not know of, could send that. After a first fix, the
same held for the last 0.1 s before a power cut, though clients had their receipts.

**Cause.** The check for forks needs the commit point. That was only in the watermark, which a reboot erases. And a receipt left
as soon as its gateway had applied the entry, when no disk said that it was committed, and most followers had not even heard so.

**Fix.** The log takes a record of the last applied entry with each sync. If no sync comes within 0.1 s, it makes one.
A start reads that back, for the check alone: Raft still waits for a leader before it applies anything.

No answer leaves until a majority has [confirmed](diverged-replica-serves.md) its entries, and a member confirms an entry only
once that record of it is synced. So after any power cut, every majority has a member that refuses a fork of whatever a client was told.

A node can still forget a commit of the last 0.1 s. If a client was told of it, the node is one of a minority, and can be misled
like a follower that had not heard yet. It cannot confirm a fork by itself, so it answers nothing from one. If no client was told, nothing
was acknowledged. Syncing before each apply would not add to this, and would slow offers and the clock as well.

**Cost.** One small record for each sync, and a sync for each round of confirmations that no other sync has served. A write now waits for
two syncs, one after the other, and a read for one. The log's files, which end after 1,024 records, end sooner.

**Test.** `no_receipt_is_given_until_a_majority_would_remember_its_commit_after_a_power_cut`,
`a_rebooted_node_refuses_a_fork_of_what_it_had_just_been_asked_to_remember`,
`a_rebooted_node_still_refuses_a_fork_of_what_it_had_applied`, `the_commit_point_and_the_incarnations_are_read_back`
