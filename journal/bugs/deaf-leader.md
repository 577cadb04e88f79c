# A leader that cannot be dialled is never replaced

**How it showed.** A firewall dropped what came to the leader's peer port, while its own connections worked. Four sound
nodes of five acknowledged nothing for a minute, and the leader answered its clients with the time frozen.

**Cause.** Its heartbeats arrived and were answered, which is all that Raft asks of a leader. But no proposal and no
reading of a clock reached it.

**Fix.** `consensus/src/peers/complaints.rs`. Followers ping the leader in two lanes, and complain after two misses in a
row. While a majority complains, each refuses its appends, and for a minute votes for it only if it answers a ping. A
ping waits for neither Raft nor the disk, so overload is no ground. The refusal lasts only as long as the majority does,
and not for the term: otherwise a node that alone saw that majority would stay out of service.

A voter that does not answer counts as complaining, if those who do answer are a majority without the leader. Otherwise a
leader that two of five could not call stayed while a third was down, though it heard the clocks of only two.

**Cost.** Two new messages between peers, and eight small calls a second from each follower. Such a leader is replaced
in about 4 s, or 12 s if only the connections that carry proposals fail.

**Test.** `a_leader_that_nobody_can_call_is_replaced_and_not_elected_again`,
`a_leader_that_two_of_five_cannot_call_is_replaced_while_a_third_is_down`,
`a_leader_that_can_be_called_again_may_be_elected_at_once`,
`neither_overload_nor_a_minority_s_complaints_cause_an_election`
