# A slow disk can cost a leader its place

**How it showed.** By reading, and in [an earlier drill](../consensus-speed.md). A test now shows where the wait is.

**Cause.** raft-log makes each new file and syncs the directory inside the write that fills the last, once in 1,024
records. That write is on Raft's task, which sends no heartbeat meanwhile.

**Fix.** A thread of ours does all of raft-log's writing, in order, and confirms a sync only when it is over. Raft sees each change at once, in
memory, where the newest entries stay too. A read of older ones waits for the files without holding Raft's thread or its lock.

**Cost.** One more hop between threads for each sync. Raft still waits for a disk that is 64 MiB behind.

**Test.** `no_write_waits_for_the_directory`, `while_a_file_is_made_the_log_takes_and_gives_new_entries_and_confirms_none`,
`whatever_the_changes_and_the_lag_it_reads_like_a_log_in_memory` and `nothing_is_confirmed_after_a_write_has_failed`
