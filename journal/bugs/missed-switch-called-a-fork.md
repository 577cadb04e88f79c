# A node that had missed a switch called its log a fork

**Found by** an independent model, testing upgrades.

**How it showed.** A sound node logged `this log is a fork` in 2 runs of 7, and then caught up. The runbook says to set such a node's data aside.

**Cause.** A node that is current and lacks a proved change is a fork. But a read barrier also passes on entries that the replica has only passed over, for another release to apply.

**Fix.** Only a replica under its own rules draws that conclusion, in releases 0.2.1 and 0.3.0. Release 0.1.1 takes no such proof.

**Test.** `a_log_is_no_fork_for_lack_of_a_change_that_is_left_to_another_release`. On real processes it is a race between the barrier and the change of programs, so the test never changes them.
