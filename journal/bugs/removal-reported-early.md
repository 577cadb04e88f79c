# A node that missed a removal and the removed key acknowledge a payment that is then lost

**How it showed.** Of three members, one was cut off while another was replaced. The leaver exited, which says that its
key is harmless. Started again from a backup, it made a majority with the node that was cut off, and the two served
clients.

**Cause.** A removal was reported complete once a majority had renewed its anchor, whoever had missed it.

**Fix.** Each member tells the market which anchor it has saved. A removal is complete when the removed keys, with the
members whose anchors are behind, are no majority of any era at which such an anchor ends
(`market/src/membership/removal.rs`). The leaver's exit, `--wait` and `coordinator list` all go by that, and the last
two name who is awaited. The leaver still loses its vote at once, and no later change waits. The reports are in the log
because the member that matters is the one that cannot be asked.

**Cost.** A new kind of record, once for each member and change, and a new field of `Membership`. With three members and
one of them away, a leaver stays up until that one returns or is removed too. Until then the two can still be a
majority: a node that is cut off cannot know of a removal.

**Test.** `a_removal_is_complete_only_when_the_key_can_mislead_nobody`,
`a_removal_that_waits_for_a_dead_member_ends_when_that_is_removed_too`,
`a_removal_waits_for_each_member_that_the_removed_keys_could_still_mislead`
