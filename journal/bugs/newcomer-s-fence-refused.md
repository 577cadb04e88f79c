# With `old_disks`, a majority that has a newcomer in it never starts again

**How it showed.** In a seed of the simulation, all five members rebooted just after one had been replaced, and two stayed
away. With `old_disks = 0` the other three are enough. The newcomer stayed behind its boot gate for good, and nobody served.

**Cause.** One of the three had missed the entries that gave the newcomer its vote, so it refused the newcomer's fence.
It could get those entries only from a leader, and there could be no leader without the newcomer.

**Fix.** Until its own gate opens, a node also counts as voters those in the newest roster that a known voter has shown it
(`consensus/src/peers/terms.rs`). The gate already took that word for witnesses. A learner's own word still counts for nothing.

**Cost.** None.

**Test.** `a_member_that_missed_a_promotion_takes_the_newcomer_s_fence`

**A second way.** In a later seed the member that had missed the promotion was past its gate, and refused to vote for the
newcomer. A leaver knew better, but after a restart its market was back at its last snapshot, and only its log showed it.
So a node without a leader now takes the same word (`keep_telling` in `consensus/src/gate/witness.rs`).
Test: `a_member_that_missed_a_promotion_votes_for_the_newcomer_on_a_leaver_s_word`
