# After a restore of every disk, a newcomer of a lost change stops the founders

**How it showed.** In a test. The founders got back their disks and their anchors from before a replacement, and served again. The newcomer
had been left running. A founder that rebooted took its introduction, reported a fork, and did not serve. With real processes whose configs gave the
newcomer's address, it took no introduction: any founder that was not ready asked the newcomer, and believed it.

**Cause.** The newcomer's proof is true. A restored node is shown just what a node that missed the change would be, and it trusted that for good.

**Fix.** A node that [reaches a majority of its other members](bug-stranger-heard-first.md) takes no introduction. One that has believed the newcomer goes back
to its earlier anchor, and shuts the newcomer out, when three things hold (`coordinator/src/membership/lost_change.rs`):

- Most of the change's own members know nothing of it. Keys that the change removed have no part in this count, so they cannot bring themselves back.
- One of those members has committed other entries than a member that knows of it. [Until then, to go back would lose data](bug-went-back-from-a-true-change.md).
- A majority of its earlier members confirm the earlier anchor, as they would have if it had asked them first.

It never goes back from what its own log, market or saved anchor shows. The newcomer is heard again if another change names it.

**Cost.** Until the founders reach each other, one may report a fork. It may also learn that a founder's key ran later in the lost history. That founder then
exits, as after any such news, and serves when it is started again. The peers' protocol has one new request.

**What has no fix.** A restored founder stays with the newcomers until most of the change's members have told it that they lack the change. They never can if
the restored nodes are half of those members or fewer, as when two of three were replaced. Every majority of those members then includes a newcomer, so the newcomers hold
every acknowledged write. This is just a network without a majority of old disks, and that must lose nothing. Whether the keys that left were restored too, or are played by
thieves, the founder gets the same bytes. The same holds while the newcomers are silent, and so cannot show a fork. If the restore is meant to stand,
the operator must stop the newcomers, and start the founder again.

**Test.** `restored_founders_that_start_apart_ignore_the_newcomer_of_a_lost_change`, `restored_founders_that_reach_each_other_ignore_the_newcomer_of_a_lost_change`,
`restored_founders_get_over_the_newcomer_of_a_lost_change_at_every_start`, `the_newcomer_of_a_lost_change_can_be_added_again`,
and for the limit `a_restored_founder_that_has_met_most_members_of_a_change_stays_with_them`
