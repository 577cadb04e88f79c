# A leader with damaged memory taught it to a member that had been away, and then answered wrongly for good

**How it showed.** Of three members one was away, and the leader's market was damaged. The leader gave no answers, and did not stop, as no majority was against it.
When the absent member came back, the leader gave the wrong account at every read. A restart did not cure such a node either.

**Cause.** A node saved snapshots of whatever it had. The member that came back got one, and so had the same damage. Two of three then
[had the same digest](diverged-replica-serves.md).

**Fix.** A snapshot is saved only when a majority has confirmed a checkpoint that was made after its copy of the market, as a read is (`log/applier.rs`).

**Cost.** A snapshot waits about 0.1 s more. A node whose state no majority shares, or is in doubt, saves none, and its log grows meanwhile.
The copy itself can still be damaged after it was made. A laggard that gets it is contradicted by its author too.

**Test.** `a_leader_s_damage_does_not_reach_a_laggard_by_a_snapshot` and `a_restart_cures_damaged_memory`.
