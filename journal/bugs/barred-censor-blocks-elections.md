# A sound majority has no leader for a minute after it has replaced a censor

**How it showed.** In 3 of the first 150 seeds of the simulation with a censoring leader, a majority that was well and
connected made no progress. In one, two leaders of three had censored in turn. In another, two of five went down just
after the censor was deposed.

**Cause.** Nobody votes for a censor for a minute. But the others may need its vote, and Raft gives none to a shorter
log. If the censor had the longest log of those who were left, nobody could win.

**Fix.** A node that has seen no leader for 3 s forgives a candidate its censoring (`consensus/src/peers/complaints.rs`).
If it censors again, it is tried again. A censor cannot bring this about while a majority without it is sound, since
that elects another sooner.

**Cost.** None where another leader can be elected.

**Test.** `a_former_censor_leads_again_if_nobody_else_can`
