# A repairing node took history or a final proof on one peer's word

**How it showed.** By reading, and then in tests: a node served a false ledger, or kept a false final proof for good.

**Cause.** A sole answer was believed once a majority had been heard, on the ground that so many can lack a thing only
if a minority has failed. That was wrong in three ways. A peer that was slow for 2 s counted as failed. A peer that had
yet to apply an entry counted as lacking it. And everybody lacks a final proof while it is fresh, so any failure to fetch
a part let a liar supply the proof.

**Fix.** A sole answer is believed only when every other peer lacks the thing, or has been silent for a minute. A peer that
is behind says so, and counts as silent. A sole copy of a final proof is taken only if one of its parts is gone from every
peer, which happens only after a majority has held the proof.

We did not insist on two peers for ever. If two members are lost while two others are catching up, the last copy must
still spread, or no newcomer could become whole and replace them.

**Cost.** In that case the two wait a minute for their history, and fail the reads that need it. Peers have one more answer.

**Still open.**

- With three or four members, one silent peer is not waited for. That would stall every restart while one member is down.
- A snapshot is taken on the leader's word, like the rest of what a leader says inside Raft.
- The full cure is a chain of digests over the pages, with its head in the market's state.

**Test.** `a_liar_is_not_believed_while_the_peers_that_know_better_are_slow`,
`a_liar_is_not_believed_about_entries_that_the_others_have_yet_to_apply`,
`a_fresh_final_proof_is_not_copied_from_one_peer_while_its_parts_may_exist`. Expected to fail:
`of_three_members_a_liar_is_not_believed_while_the_third_is_slow`. The tests' embezzler used to give answers that could not
be decoded, so it had fooled nobody.
