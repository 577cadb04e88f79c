# A slow disk can cost a leader its place (open)

**How it showed.** By reading, and in [an earlier drill](consensus-speed.md). A test now shows where the wait is.

**Cause.** raft-log makes each new file and syncs the directory inside the write that fills the last, once in 1,024
records. That write is on Raft's task, which sends no heartbeat meanwhile.

**Fix.** None yet. raft-log has no setting for it. The writes would have to go through a queue and a thread of ours,
with reads served from that queue and a lock that no reader holds while the file is made. Heartbeats from a second task
would not do, since the leader's own lease runs out as well.

**Cost.** Until then, one election whenever a leader's disk takes about a second over that sync. Nothing is lost.

**Test.** `no_write_waits_for_the_directory`, which is expected to fail
