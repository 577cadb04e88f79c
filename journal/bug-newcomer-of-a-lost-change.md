# After a restore of every disk and anchor, a newcomer of a lost change stops the founders (open)

**How it showed.** In a test. The founders got back their disks and their anchors from before a replacement, and served again. The newcomer
had been left running. A founder that rebooted took its introduction, reported a fork, and did not serve. With real processes whose configs gave the
newcomer's address, it took no introduction: any founder that was not ready asked the newcomer, and believed it. Twice that needed no restart.

**Cause.** The newcomer's proof is true. A restored node is shown just what a node that missed the change would be.

**Fix, of a part.** A node that [reaches a majority of its other members](bug-stranger-heard-first.md) takes no introduction.

**Tried, and undone.** In `57da53c` a node went back to its earlier anchor when most of the change's own members knew nothing of it. That lost data with two old disks of five:
three members grow to five while one founder is away, and the other two founders are restored. A member that was away knows nothing of the change either.
In `a7da3f02` a node went back only if the histories had forked as well. But those three founders [can fork too](bug-restored-anchors-fork.md), and by that rule they would
have gone on serving without the newcomers' payments, even after they had met them. That is worse than a stop.

**Why the rest stays.** In one run all three founders were restored. In the other two were, and the third was away. After a reboot, each node gets the same bytes in both runs.
In the second run only a minority of disks is old, so a founder that learns of the change must not go on serving without it. So it cannot in the first run either.
If the restore is meant to stand, the operator must stop the newcomers, and start the founders again.

The same argument condemns the part that was fixed. Founders that reach each other ignore the newcomer in both runs, and in the second
[they go on serving without its payments](bug-restored-anchors-fork.md). Only a founder that cannot reach the others learns of the change, and stops.

**Cost.** None.

**Test.** `restored_founders_that_reach_each_other_ignore_the_newcomer_of_a_lost_change`,
`restored_founders_have_lost_nothing_once_the_newcomer_of_a_lost_change_is_stopped`.
`restored_founders_that_start_apart_ignore_the_newcomer_of_a_lost_change` is expected to fail, and the outside case `lost_change` is broken.
`founders_that_have_not_forked_catch_up_with_the_newcomers_that_they_have_met` and `a_restored_founder_that_has_met_most_members_of_a_change_stays_with_them` guard against going back.
