# After old backups were restored, no later change of members renewed the anchors

**How it showed.** Every disk was restored from before a change, with the anchors kept as the runbook says. The next change got the same
serial, and was reported complete. But every anchor still named the lost change's members, so a node that then lost its disk waited for ever.

**Cause.** An anchor gave way only to a chain of changes that passed through it. And a node reported its anchor by its serial alone.

**Fix.** An anchor also gives way to another branch for which half of its own members have signed, after its own last change was agreed. Removed keys
do not count for that, and old consents do not either, so the lost branch cannot come back. What they signed must be a rival to one of the anchor's
own changes, with a serial that it has used. A consent names no era before it, so at first removed keys could graft a true later change onto
a branch of their own. A lagging node that took that branch would have matched no honest member's anchor.
A node reports its anchor only if that shows the market's
own eras. If fewer than half have signed, the anchor stays, a removal is not reported complete, and the runbook says what to do.

**Cost.** A key that the lost change removed is a member again if the next change keeps it, by those members' consent.

**Test.** `after_every_disk_is_restored_from_before_a_change_another_change_renews_the_anchors`,
`an_anchor_gives_way_to_another_branch_only_by_its_own_members_later_consent`,
`removed_keys_cannot_graft_a_true_change_onto_a_branch_of_their_own`
