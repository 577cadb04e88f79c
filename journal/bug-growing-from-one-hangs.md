# A network that grows from one member to two can hang if both reboot (open)

**How it showed.** Wide seed 9003325 of the simulation. The sole member crashes 50 ms after the change has become joint, and both
machines then reboot. The newcomer passes its boot gate. The member stays at "catching up", nobody is elected, and both are out of
service 30 s later. No check finds anything lost.

**Cause.** Not traced. Probably the member waits for a leader that the newcomer cannot become, since only the member's log makes it a voter.

**Fix.** None yet.

**Test.** `a_network_that_grows_from_one_member_to_two_serves_after_both_have_rebooted` is expected to fail.
