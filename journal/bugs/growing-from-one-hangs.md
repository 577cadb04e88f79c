# A network can hang if every machine reboots just as a newcomer gets its vote

**How it showed.** Wide seed 9003325 of the simulation. A sole member crashed 50 ms after a change had become joint, and both
machines then rebooted. The newcomer passed its boot gate. The member stayed at "catching up", and nobody was elected.
A staged test then showed the same with two and three members, in every addition and replacement.

**Cause.** A leader sends entries before it has synced them, so the newcomer can be alone in holding the entry that makes it a voter.
The gate rightly takes that log as its floor, and then only the newcomer can be elected. But the members refused its
campaign, as that of a learner. Their markets knew better, until the reboot took them back to before the change was joint.

**Fix.** One rule serves both: whoever the gate waits for may also stand for election. That includes a newcomer from the entry
that marks it as next to vote, which is committed before its promotion is written (`Roster::contenders`). The mark comes only after
the market has given it a vote, so it gains no power. The gate's model always let such a newcomer campaign.

**Cost.** None.

**Test.** `a_network_that_grows_from_one_member_to_two_serves_after_both_have_rebooted`, and the others in
`coordinator/tests/simulated/interruptions.rs`. They stop a change at each of its steps.
