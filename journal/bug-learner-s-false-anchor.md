# A newcomer that is still learning passes for a voter

**How it showed.** Found by reading, and then played in a test. A learner gave the consents to its own change as a completed
era. Each member that restarted took that for the newest anchor, and followed the learner at any term.

**Cause.** An anchor shows that a change was agreed, and not that it was completed. A node took a later anchor from any
peer, and members with an older one count as confirming it.

**Fix, in part.** A later era takes the anchor of a peer that already has a vote (`coordinator/src/membership/anchor.rs`).
A newcomer's word will do only after 2 s in which too few of the known members have answered.

**What is open.** A member that is stranded so still believes the learner, if they are a majority of the proposed members.
To it, that looks the same as a change that was completed in its absence, after which it is needed for a majority.
The whole fix is for each era to keep the signed words of readiness that completed it. That changes the anchor's file and the API.

**Cost.** A member that missed a change, and meets only newcomers, serves 2 s later.

**Test.** `a_learner_s_false_anchor_gives_it_no_vote`. Expected to fail: `a_learner_s_false_anchor_misleads_no_member_that_is_cut_off`
