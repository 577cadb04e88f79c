# A node that missed a removal goes on hearing the removed key after it is back in touch

**How it showed.** In seed 9000231 of the simulation a node named a thief as its leader. The check was then relaxed for any node past its boot
gate whose anchor lacked the removal, cut off or not. In a test, such a node still heard the key while it was in touch with a member that knew better.

**Cause.** A later anchor had no proof, so a node trusted it only once a majority of its members had answered.

**Fix.** An anchor [proves itself](learner-s-false-anchor.md), so one member's answer shuts the key out. A node asks
whenever it is not ready, even if its leader keeps it in service. The check now excuses a node only
while it is cut off from all who have the latest anchor, and for the 3 s that it may take to ask again.

**The limit that stays.** A node that is past its gate, and hears only one member, follows it. That member may be a true leader that needs this
node for its majority, or a key that has since been removed. The node gets the same messages in both cases. Only fresh signatures of a majority,
passed on by every leader all the time, would tell them apart. It answers no client from what it is fed, since no majority confirms that.

**Cost.** None.

**Test.** `one_member_s_anchor_frees_a_node_from_a_key_whose_removal_it_missed`, `a_node_whose_answers_nobody_confirms_asks_who_the_members_are`,
and for the limit `a_node_that_is_cut_off_follows_a_key_whose_removal_it_missed_but_answers_nobody`
