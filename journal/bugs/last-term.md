# One message from a removed key or a newcomer crashes the members for good

**How it showed.** A heartbeat that named the last term there is, 2^64 - 1, spread to every member. Each panicked at its
next election, and again after every restart.

**Cause.** Raft takes any higher term from anybody whom the transport admits. That included learners, and a removed key
at a node that had missed the removal.

**Fix.** `consensus/src/peers/terms.rs` sees every request and answer that carries a term. Only a voter moves the term,
and no term counts beyond a horizon, which a voter can move by 2^16 once a second. The horizon moves and the term does
not, so the members catch up with a misled node in one election, and not in one for each step. There are two exceptions
for learners, both within the horizon. The boot gate respects a learner's vote, since it may have been made a voter. And
a leader gives way once a minute to a learner that is ahead of it, which could otherwise never learn.
A learner's vote is never taken as committed, or it could lead the node that took it up
(`a_learner_that_is_ahead_gets_one_election_and_never_leads`).

**Cost.** A node whose log does not yet name a new leader follows it only when it has left service and asked the others,
after about 3 s. A node that a removed key misled for some time takes as long again to come back, and so does one
that was down meanwhile. An empty disk does not: it starts from the term that a majority of the other members report. The peers' protocol has two new refusals.

**Test.** `a_learner_s_heartbeat_moves_no_term`, `a_learner_s_answers_give_nobody_the_last_term`,
`a_removed_key_cannot_take_a_node_that_missed_its_removal_out_of_the_others_reach`,
`an_empty_disk_joins_at_once_however_far_a_removed_key_once_drove_the_term`
