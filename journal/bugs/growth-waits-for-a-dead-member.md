# One death froze the members for good

**Who found it.** An independent model, testing [the limit on growth](absent-member-and-restores.md) on real processes. That fix had caused it.

**How it showed.** Three grew to five, and a founder was killed as the change went joint. The network served, but the change neither ended nor could be cancelled.

**Cause.** The newcomers waited until all three founders had saved the promotion. But a promotion exists only after the point of no return.

| option | verdict |
|---|---|
| Go on after a timeout | Not built. The member may only be cut off, and would start the old era with two restored machines |
| Let a joint change be cancelled | Not built. Its promotion may be out already, and would stop every node |
| Let the change end if a majority consents to remove the dead member next | Not built. Nothing makes that second change happen |
| **Inform the members before the point of no return** | Chosen |

**Fix.** Once the newcomers have all the data, each member saves the proposal beside its anchor, as a *forewarning* (`coordinator/membership/forewarning.rs`). Only then does the change go joint.
So a member that dies sooner leaves a change that can be cancelled, and one that dies later is waited for only 8 s.
While any member shows a forewarning, a start with no leader needs an answer from each of its newcomers, or an assurance.

**Cost.** A growth takes up to half a second longer. If the power fails everywhere between the forewarning and the promotion, and a newcomer does not come back, operators must give their word.
A start with no leader and no seal waits until it has asked each member where it stands, which can take a second.

**What has no fix.** After a dead founder of three has been replaced, a growth to five is still refused until another founder has a new key. The dead machine has no forewarning, and may be started again.
With images of the other two, that is [run B](absent-member-and-restores.md#no-rule-for-the-start-can-cover-it).

**Tests.** `a_growth_ends_though_a_member_dies_as_it_goes_joint_and_that_one_can_be_replaced`, `nor_do_they_if_it_has_only_its_forewarning` and the three after them in `simulated/growth.rs`, and the planted bug `forewarning-ignored`.

**A regression.** An independent model gave a node an anchor with a lower serial, as the runbook does after a restore. Its lapsed forewarning came back to life, and each reboot waited for an operator.
A node now deletes it once its anchor has passed it.
