# A repairing node took history or a final proof on one peer's word

**How it showed.** By reading, and then in tests: a node served a false ledger, or kept a false final proof for good.

**Cause.** A sole answer was believed once a majority had been heard, on the ground that so many can lack a thing only
if a minority has failed. That was wrong in three ways. A peer that was slow for 2 s counted as failed. A peer that had
yet to apply an entry counted as lacking it. And everybody lacks a final proof while it is fresh, so any failure to fetch
a part let a liar supply the proof.

**Fix.** A sole answer is believed only when every other peer lacks the thing, or has been silent for a minute. A peer that
is behind says so, and counts as silent. With three or four members, a peer that cannot even be called is not waited for. A sole copy of a final proof is taken only if one of its parts is gone from every
peer, which happens only after a majority has held the proof.

We did not insist on two peers for ever. If two members are lost while two others are catching up, the last copy must
still spread, or no newcomer could become whole and replace them.

**Cost.** In that case the two wait a minute for their history, and fail the reads that need it. So does one of three
members while another is slow. Peers have one more answer.

**Still open.**

- With three or four members, a liar is believed while one other peer is down, or has been silent for a minute. To the
  repairing node this looks just like an honest peer and a dead one, and then it must repair itself. A longer wait only
  moves the limit. A chain of digests over the pages, with its head in the market's state, would make history as good as
  the snapshot.
- A frozen process soon counts as down there. A new connection to it times out after 2 s, and then a call fails at once.
  So the minute is waited only for a peer that keeps its connection, and is slow or behind.
- After a peer's snapshot, [reads wait](bug-diverged-replica-serves.md) until a majority has the same state. With four
  members or more, that takes a second peer. With three, the node and the snapshot's author are that majority. So damage
  on the way is caught, but a leader that lies is not, like the rest of what a leader says inside Raft.

**Test.** `a_liar_is_not_believed_while_the_peers_that_know_better_are_slow`,
`a_liar_is_not_believed_about_entries_that_the_others_have_yet_to_apply`,
`a_fresh_final_proof_is_not_copied_from_one_peer_while_its_parts_may_exist`,
`of_three_members_a_liar_is_not_believed_while_the_third_is_slow`. Expected to fail:
`of_three_members_a_liar_is_not_believed_while_the_third_is_down`. The tests' embezzler used to give answers that could not
be decoded, so it had fooled nobody.
