# After a restore of every disk, a newcomer of a lost change stops the founders

**How it showed.** In a test. The founders got back their disks and their anchors from before a replacement, and served again. The newcomer
had been left running. A founder that rebooted took its introduction, reported a fork, and did not serve. With real processes whose configs gave the
newcomer's address, it took no introduction: any founder that was not ready asked the newcomer, and believed it.

**Cause.** The newcomer's proof is true. A restored node is shown just what a node that missed the change would be, and it trusted that for good.

**Fix.** A node that [reaches a majority of its other members](bug-stranger-heard-first.md) takes no introduction. One that has believed the newcomer goes back
to its earlier anchor, and shuts the newcomer out, when two things hold (`coordinator/src/membership/lost_change.rs`):

- Most of the change's own members know nothing of it. A majority of them saved it before it was complete, so they have been restored. Keys that the change
  removed have no part in this count, so they cannot bring themselves back.
- A majority of its earlier members confirm the earlier anchor, as they would have if it had asked them first.

It never goes back from what its own log, market or saved anchor shows. The newcomer is heard again if another change names it.

**Cost.** Until the founders reach each other, one may report a fork. It may also learn that a founder's key ran later in the lost history. That founder then
exits, as after any such news, and serves when it is started again. No format changed.

**What has no fix.** A restored founder stays with the newcomers until most of the change's members have told it that they lack the change. They never can if
the restored nodes are half of those members or fewer, as when two of three were replaced. Take two runs. In one, every founder was restored. In the other, only this
founder's disk and anchor were, the change stands, and thieves play the removed founders with copies of their old disks. The newcomers may be up or down in both. The founder gets the same
bytes in both runs. In the second only a minority of disks is old, so it must shut the removed keys out once it has been told of their removal. To go back would serve clients the thieves' history.
So it cannot go back in the first run either. There the operator must stop the newcomers, and start the founder again. Nothing is lost.

**Test.** `restored_founders_that_start_apart_ignore_the_newcomer_of_a_lost_change`, `restored_founders_that_reach_each_other_ignore_the_newcomer_of_a_lost_change`,
`restored_founders_get_over_the_newcomer_of_a_lost_change_at_every_start`, `the_newcomer_of_a_lost_change_can_be_added_again`,
and for the limit `a_restored_founder_that_has_met_most_members_of_a_change_stays_with_them`
