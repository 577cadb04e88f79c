# After a restore of every disk and anchor, a newcomer of a lost change stops the founders

**How it showed.** In a test. The founders got back their disks and their anchors from before a replacement, and served again. The newcomer
had been left running. A founder that rebooted took its introduction, reported a fork, and did not serve. Nothing told its operator how to go on.

**Cause.** The newcomer's proof is true. A restored node is shown just what a node that missed the change would be.

**Tried, and undone.** In `57da53c` a node went back to its earlier anchor when most of the change's own members knew nothing of it. That lost data with two old disks of five:
three members grow to five while one founder is away, and the other two founders are restored. In `a7da3f02` a node went back only if the histories had forked as well,
but those three founders [can fork too](restored-anchors-fork.md). Release 0.1.0 let founders that reached each other ignore the newcomer, which lost the same data.

Each node gets the same bytes whether the restore is meant or not. So the nodes cannot decide, and their operators must.

**Fix.** The founders always stop, and say how to go on. A majority signs a `Rollback` offline, with `coppice coordinator rollback`. It names the era that is kept
and the next serial, and voids every change between the two. The nodes then consent by themselves to a change with that serial and the same members. From then on
the anchors alone show the lost changes to be old, so a later newcomer or a new machine needs no rollback file.

| how to void the lost changes | why not |
|---|---|
| By their digests | The signers know only the first. And the same change, made again, would have the same digest, and so no protection |
| A salt in `Proposal` | It changes a type that is signed, hashed and stored, and that every anchor holds |
| A count of rollbacks in the serial | The count is restored with the machines, so a second restore from one backup would use it again |
| **A serial from the wall clock** | Chosen. The market and the check of a chain allow a skip to a multiple of 1,000 |

**Cost.** Numbers of changes are long after a rollback, and a client of 0.1.0 refuses a chain that skips. A liar can leave out of a chain a cancelled change
that came just before a skip; its newcomers never had a vote. A node with a rollback no longer takes the `peers` of its config for members, since
one of them may be the stray newcomer.

**Test.** `restored_founders_stop_for_the_newcomer_of_a_lost_change_and_serve_after_a_rollback`, `to_stop_the_newcomer_of_a_lost_change_is_no_rollback`,
`founders_that_start_apart_after_a_rollback_ignore_the_newcomer_of_a_lost_change`, `a_rollback_voids_every_lost_change_and_no_later_one`, and the outside case `lost_change`.
