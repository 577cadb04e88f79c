# A member that missed a growth started the old era with restored machines

**Who found it.** It was known, but its test had been changed to assert the fork. An independent model, reading the tests, noticed that.

**How it showed.** Three founders grow to five while node 0 is away. The other two are restored, the newcomers are cut off, and node 0 returns. All three founders answer each other, and serve old state.
Only two of five disks are old.

**Cause.** A start with no leader takes the answers of all an era's members as enough. The limit on growth counted those members, though one that never heard of a later era answers with no restore.

## No rule for the start can cover it

| run | what happened | the founders must |
|---|---|---|
| A | Node 0 goes down. The power fails at the other two. All three come back | serve, with no person |
| B | Node 0 goes down. The disks of the other two are imaged. The network grows to five. The images are restored, and all three come back out of the newcomers' reach | not serve |

Every block of the three disks is the same in both, and so is every message. So a fix must give up run A, or forbid run B.

## The fix forbids run B

An era's *informed* members are those that know of a later one. No growth may make them a minority (`market/membership/growth.rs`). That is asked three times (`coordinator/membership/informed.rs`):

- before a consent, as if every present member would save the change;
- before the change goes joint, of the members that serve, so that a growth which waits can still be given up;
- before the newcomers vote, of the members whose saved anchors have the promotion.

An earlier fix stays. The seal names its own inode, so restored *files* need [an assurance](../../docs/recovery.md#assurances) unless every member's are copies.

| option | verdict |
|---|---|
| An operator's word after every reboot of a majority | Built, in `32d85964`, and taken back. It passed the tests of both the absent member and the removed one. But no network would come back from a power cut by itself |
| The word only if the logs show that a member was away | It misses an image from the moment at which node 0 left, and stops every network whose power fails in stages |
| Doubt only copied files | It misses images. And it lets a node pass that has been shown one of the two changes that it has forgotten |
| Take an endorsement for a present member's knowledge | Not enough. The founders are a majority of the five, so with only that in a log they could complete the change again |

**Cost.** A bare majority can add only one member to three or five. Three grow to five only while all three serve.
After one of three was replaced while it was dead, the network grows to four, and further only once another of them has a new key.
A needed member that died in the joint stage [froze the change](growth-waits-for-a-dead-member.md), so members now save a forewarning before that stage.

**The fix's own bug.** An independent model, testing it, found that a leaver 120 ms away missed the end of the change, and so counted as uninformed: three healthy members could not grow to five. A change now waits up to 10 s for a running leaver's endorsement (`a_leaver_that_is_only_far_away_bars_no_growth`).

## What remains

**An informed member is removed, and later restored too.** Replace the three founders one by one, and restore their three backups: no present member is touched, and the bytes are those of run A.
So no rule on changes can bound this, short of forbidding replacements. Delete a removed member's backups. `copies_of_two_founders_do_not_start_their_era_with_a_copy_of_a_removed_one` is expected to fail.

**A growth that an earlier release made** without a member, until that member has heard of it. `founders_that_have_met_no_newcomer_do_not_serve_without_a_payment_that_those_hold` is expected to fail.

**Tests.** `crates/coordinator/tests/simulated/growth.rs`, `copies_of_two_founders_do_not_start_their_era_with_a_third_that_missed_the_change`, and the planted bugs `growth-without-a-member` and `copy-not-doubted`.
The simulation no longer shelters a restore beside a member that missed a change.
