# A member that missed a change can start the old era with restored machines

**This is open for restored images of disks, and for the restored files of a removed member.** It was known, but its test had been changed to assert the fork. An independent model, reading the tests, noticed that.

**How it shows.** Three founders grow to five while node 0 is away. The other two are restored, the newcomers are cut off, and node 0 returns. All three founders answer each other, and serve old state.
Only two of five disks are old, though all five nodes have failed in some way.

**Cause.** A start with no leader took the answers of all an era's members as enough, unless a peer [proved a disk old](restored-founder-forks.md). Node 0 cannot prove that of a backup from after it left.

**Fix.** We had argued that such a backup has the same bytes as a machine that has rebooted. But copied files have new inodes. So the seal now names its own inode and time of birth, which a reboot keeps.
A node whose seal is a copy needs [an assurance](../../docs/recovery.md#assurances), unless every other member says that its own is a copy too. All the members of an era of three or more are never a minority.

**Cost.** If most members are restored or moved with their anchors, but not all, and no half of the members is running, they wait for `coppice coordinator resume`. Each seal takes one more sync.

**A gap in the fix.** An independent model, testing it, replaced one of three founders, grew to five, and restored all three founders' files. They forked in 4 runs of 4: with a new key, the limit on growth no longer holds.
To demand an assurance of every copy would close that. But the runbook's restore of a whole network would then need a person, so it is not built. `copies_of_two_founders_do_not_start_their_era_with_a_copy_of_a_removed_one` is expected to fail.

## Why no fix covers an image

| run | what happened | the founders must |
|---|---|---|
| A | Node 0 goes down. The power fails at the other two. All three come back | serve, with no person |
| B | Node 0 goes down. The disks of the other two are imaged. The network grows to five. The images are restored, and all three come back out of the newcomers' reach | not serve |

Every block of the three disks is the same in both, and so is every message. What is written after the images is lost with them, and node 0 hears none of it. So a fix must give up run A, or forbid run B.

| option | verdict |
|---|---|
| An operator's word after every reboot of a majority | No network would come back from a power cut by itself |
| The word only if the logs show that a member was away | It misses an image from the moment at which node 0 left, and stops every network whose power fails in stages |
| No growth until more old members have saved it than may then be restored: all three, for five | Designed, and not built. Newcomers would withhold their readiness until node 0 has them in its log, and a cold start would wait for such newcomers, so the change could still be cancelled. But 0.2.0 promises that a majority can add members, and the outside case `restored_machine three` demands this very growth |

The last would not be complete either. An absent member that is removed, and later started, forks in the same way, so a network that had ever replaced a dead founder could not grow to five.

**Tests.** `copies_of_two_founders_do_not_start_their_era_with_a_third_that_missed_the_change`, `a_seal_shows_that_it_was_restored_as_a_new_file_or_into_a_later_one`, and the planted bug `copy-not-doubted`.
`founders_that_have_met_no_newcomer_do_not_serve_without_a_payment_that_those_hold` restores images, and is expected to fail.
