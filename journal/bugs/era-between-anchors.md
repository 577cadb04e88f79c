# Keys that came and went while a member was away can mislead it, though their removal was reported complete

**How it showed.** Found by reading, and then played in the market. Five members became nine and then five again, while one was cut off.
The four leavers were told that their keys were harmless. But they could show that member the era of nine, and were a majority of it with it.

**Cause.** A removal [waited](removal-reported-early.md) only for the keys of the era at which a member's anchor ends.
A member can be shown any later era too, and more easily now that [newcomers introduce themselves](newcomers-not-found.md).

**Fix.** Every era from that one on counts (`market/src/membership/removal.rs`). So does a majority of the era after it, since
[those who are promoted can confirm an anchor](new-members-wait-for-the-old.md).

**Cost.** In such a case the leavers stay up until that member returns, or is removed too.

**Test.** `a_removal_waits_for_a_member_that_could_be_shown_an_era_which_it_missed`
