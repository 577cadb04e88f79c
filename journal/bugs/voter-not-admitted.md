# A member that missed a replacement keeps the newcomer out, and nobody serves

**How it showed.** Wide seed 9001948, with `old_disks = 0`. One member was cut off throughout a replacement. Then the leader died for good, and
the other machines rebooted. That member, the newcomer and the leaver were enough to serve, and waited at their gates for ever.

**Cause.** The leaver's log told the member that the newcomer was a voter. But only consensus took that word. The coordinator
admits those in its own log and in the others' markets, and after a reboot a market is back at its last snapshot. So it refused every call from the newcomer.

**Fix.** Consensus tells the transport whom it takes for voters on another voter's word (`Transport::take_calls_from`). A key that the anchor shows as removed stays out.

**Cost.** None.

**Test.** `a_member_that_missed_a_replacement_starts_with_the_newcomer_on_the_leaver_s_word`
