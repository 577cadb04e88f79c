# A newcomer that is still learning passes for a voter

**How it showed.** Found by reading, and then played in a test. A learner gave the consents to its own change as a completed
era. Each member that restarted took that for the newest anchor, and followed the learner at any term.

**Cause.** An anchor showed that a change was agreed, and not that it was completed. A first fix took only a voter's word for a
later era, unless too few voters had answered for 2 s. That still misled a member that was cut off.

**Fix.** The members sign for the end of each stage (`market/src/membership/endorsement.rs`). Consensus gives a newcomer its vote only
once a majority of the old members has signed that the change is joint, after which it cannot be given up. An era begins only
once a majority of the new members has signed too. The era keeps both sets of signatures, and nodes and clients check them.
The wait of 2 s, the weighing of witnesses, and the list of rival eras are gone: a node trusts one anchor, the latest that is proved.

**Cost.** A change of members takes two more commits and about half a second. There is a new kind of record, and `Era` and `Transition`
have a new field, `endorsements`. Older anchor files, and clients' notes of changes, cannot be read.

**Test.** `a_learner_s_false_anchor_misleads_no_member_that_is_cut_off`, `a_learner_s_false_anchor_gives_it_no_vote`,
`consents_alone_give_a_newcomer_no_vote_and_begin_no_era`, `a_change_is_not_completed_before_it_has_the_proof_of_each_stage`
