# After a restore, anchors did not follow a change, and nothing said so

**Found by** an independent model, testing restores.

**How it showed.** A restore that kept the anchors lost a growth from three to five. The three made another change, which completed. After the next power cut nothing served.

**Cause.** An anchor follows a rival change only if half of its members have consented. Two of five are enough for the change, but not for that. The runbook has a step for it, which hangs on a line in the log.
That line came only if the change itself was held up.

**A first fix that was none.** The line was logged whenever the anchor could not follow, and the runbook sent this case to a rollback. But the change still completed. To replace the anchors could stop every node, once a client showed the lost change.
And a rollback needed the old anchors, which the runbook's backups do not hold.

**Fix.** The missing invariant: no change goes joint unless the anchors can follow it. A gateway refuses the consent that would start such a change, and says to roll back. If two consents cross, no node gets ready.
And `coordinator rollback --to` takes a kept anchor back to the backups' era, of which it has all the proof. So one procedure ends every restore that loses a change, [that of a sole founder](kept-anchors-restore-never-ends.md) too.

| other option | verdict |
|---|---|
| An anchor follows with one consent less | Not built. One member of three and the removed keys could then lead every anchor away |
| The same, but only for a node's own log | Not built. A member that was down for the change could not follow the others |
| Endorsements count as consents | Not built. They have no date, so the lost branch could come back. And the third founder may die in the joint stage |
| The command reads the era from the data | Not built. The change may be in the log's tail, or in an earlier release's layout, and some members have no data |

**Cost.** After a lost growth from three to five the next change takes a rollback first, which clients of 0.1.0 refuse.

**Tests.** `a_change_that_the_kept_anchors_cannot_follow_is_refused_until_a_rollback`, `such_a_change_waits_for_a_rollback_if_its_consents_cross`,
`a_rollback_goes_by_the_oldest_backup_if_the_others_have_the_next_change`, and the case `kept_anchors`.
