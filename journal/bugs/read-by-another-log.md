# A read passed on the word of a key that led another log

**Who found it.** Seed 34000012 broke `one_history`.

**How it showed.** A founder was cut off while it was being removed. When the cut ended, it reported that its own log had gone on without a change. That log was only short.

**Wrong guess.** We took the node for a restored one, behind its gate. It had never restarted.

**Cause.** The first word that it got named a leader of long ago, whose key had since been removed and stolen. The node tests for a fork with a read barrier, so it asked that key for its commit point.
The thief named the end of its own short log. The barrier compared only the index, which the node had applied long before.

**Fix.** A barrier passes only if the entry that the leader names is the one that this node applied at that index (`consensus/read.rs`). That holds for clients' reads too.

**Cost.** One look at a small table for each barrier.

**What remains.** A key that a node takes for its leader can still name a true entry that is old. That is a lie inside Raft.

**Test.** `no_read_passes_on_the_word_of_a_former_leader_that_now_leads_another_log`
