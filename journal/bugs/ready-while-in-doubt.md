# A node said that it was ready while every call to it hung

**How it showed.** In a test. After a peer's snapshot, and after a restart from one, a node was ready for up to 7 s before it answered.
If a peer opposed that snapshot, it stayed so for good. A balancer sent clients there, and a rolling restart went on to the next node.

**Cause.** Answers had come to wait for the others to [confirm the snapshot](one-peers-word.md), but readiness still meant only that
the node's readings were committed. And the wait for a confirmation had no end.

**Fix.** A node is ready only if it is in service and its state is not in doubt. Until then it refuses clients at once, `/readyz` says
why, and it still votes. An answer that no majority confirms within 10 s fails as unavailable.

**Cost.** None. Such a node is ready later, and serves as soon as it did.

**Test.** `a_node_is_not_ready_until_it_serves_from_a_peer_s_snapshot`, `a_read_that_nobody_confirms_fails_in_the_end`,
`of_three_members_a_leader_s_false_snapshot_is_not_served_and_stops_no_honest_node`
