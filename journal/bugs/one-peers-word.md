# A repairing node took history, a final proof or a snapshot on one peer's word

**How it showed.** By reading, and then in tests: a node served a false ledger, kept a false final proof for good, or served a false
account from its leader's snapshot.

**Cause.** Nothing could be checked, so peers voted, and the last copy of something had to be believed without a second vote. A first
fix waited longer for silent peers, which only moved the limit. Of three members, a node counted itself as a witness of a snapshot that it had
only copied. With its author it could then even outvote the honest third, and stop it.

**Fix.** The replicated state now vouches for history.

- Each page names the one before it by its digest, and the last is named in snapshots and in the running digest. A gap is copied from its
  end backwards, from any one peer, and each page is checked by the one after it.
- A copy of a final proof is checked against the digests of its parts, which history has. A recursive system's is its root's proof. A
  stand-in's seal and id give back the whole proof.
- What cannot be checked takes two peers: a read through a gap that is not yet filled, and the final proof of a backend that has seals.
  Only a node that has no second peer takes the word of one, which is then half of the members or all of them. Otherwise a network of
  one could not grow once it had such a proof, and a network of two could not repair one.
- A state from a peer's snapshot is *borrowed*, also across a restart. It stops no other node. It becomes the node's own when two
  peers that have not borrowed theirs agree with it, or all members do. Until then it is served only if a majority agrees, every other
  peer has been asked, and none has ever differed.

The rules about sole answers, silent peers and peers that are too early are deleted.

**Cost.** 40 bytes or so for each page, a hash of each page as it is applied, and new formats for history, snapshots and two messages
between peers. While only one peer has a part of history, reads of that part fail until repair has copied it. What lies before a part that no
peer has cannot be copied. The last copy of a final proof from a backend with seals does not spread once its parts are gone. Of three members, a
node that has taken a snapshot waits 5 s more for a frozen third, and answers nothing while a liar says that its state differs.
Meanwhile it [says that it is not ready](ready-while-in-doubt.md).

**What has no fix.** Of three members A, B and C, let B be far behind and C silent, and let A lead and send B a snapshot.
In one run A is honest and C is gone for good. Any majority must serve, and clients take a write as done only on the word of both, so B must
answer. In the other A lies and C is only slow. B gets the same messages in both, so it answers in both. Signatures would not
help: A can show B a true, signed state and leave out whatever A and C committed afterwards. B could vote and answer nothing, but
then no client would get a majority's word, even for the change that replaces C. Nor would that stop A, which can as well give B
[other records than C](diverged-replica-serves.md). B stops answering as soon as it hears C.
`of_three_members_a_false_snapshot_is_served_only_until_the_third_is_heard_again` shows that.

**Test.** `of_three_members_a_liar_is_not_believed_while_the_third_is_down`,
`a_sole_copy_of_a_final_proof_whose_parts_are_gone_is_taken_only_if_it_is_true`,
`of_three_members_a_leader_s_false_snapshot_is_not_served_and_stops_no_honest_node`,
`a_node_that_has_only_one_peer_takes_its_word`,
`two_nodes_whose_gaps_differ_make_each_other_whole_and_a_wiped_one_too`, and the others in `tests/storage/hearsay.rs`.
