# After a restore of every disk, a newcomer of a lost change stops the nodes that restart (partly open)

**How it showed.** In a test. The founders got back their disks and their anchors from before a replacement, and served again. The newcomer
had been left running. A founder that rebooted took its introduction, reported a fork, and did not serve.

**Cause.** The newcomer's proof is true. A restored node is shown just what a node that missed the change would be.

**Fix.** A node that [reaches a majority of its other members](bug-stranger-heard-first.md) takes no introduction.

**Still open.** A node that cannot reach them does, as after a power cut to all. It refuses the lost history as a fork, so nothing is lost, but it
does not serve until the newcomer is stopped and the node is started again. It could go back to its saved anchor when it sees the fork.
That was not tried, since it would let keys that were shown as removed back in.

**Cost.** None.

**Test.** `restored_founders_that_reach_each_other_ignore_the_newcomer_of_a_lost_change`,
`restored_founders_have_lost_nothing_once_the_newcomer_of_a_lost_change_is_stopped`.
`restored_founders_that_start_apart_ignore_the_newcomer_of_a_lost_change` is expected to fail.
