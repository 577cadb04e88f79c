# After a power cut, sound members waited for a node that had been removed

**How it showed.** One member was down through two removals, and the power failed during the second. All came back, and
waited for the first leaver, whose key is barred. The same followed if the leader died just as it dropped a leaver.

**Cause.** While the newest roster was not known to be on a majority, the gate waited for the members of *every* roster
that it was shown, however old. And it did not know whom the trust anchor shows as removed.

**Fix.** It waits only for the members of the newest roster and of the one before, which is committed. Anybody else was
dropped by a committed entry. It never waits for a learner that the anchor shows as removed, since an anchor is
renewed only after such an entry.

**Cost.** None.

**Test.** `a_cold_start_during_a_second_removal_does_not_wait_for_the_first_leaver`,
`a_cold_start_does_not_wait_for_a_node_that_is_known_to_be_removed`
