# A leader that reaches only one follower delays the election by seconds

**How it showed.** Found by reading, and then reproduced with five nodes, one of them down. Across 150 ms round trips,
acknowledgements stopped for 3.8 s or more in most tries. At 2 ms they did not.

**Cause.** A leader without a majority is quiet for 1.2 s, and then sends again for 1.2 s. The one follower that it
reaches is needed for the election, and has the longest log. Its timeout and a round of votes do not fit into one quiet
spell.

**Fix.** A leader sends no appends to anybody while too few voters answer it to make a majority. It only probes the
others, and a probe delays no election.

**Cost.** None. The pause is now 2.3 s at the median and 2.6 s at worst across 150 ms, which is still 0.7 s more than
for a leader that dies: it takes that long to notice that it has lost its majority.

**Test.** `a_leader_that_reaches_only_one_follower_holds_up_no_election`
