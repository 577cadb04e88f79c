# A removed key can name a stranger to a node that is cut off, and the stranger can then stop the network

**How it showed.** Found by reading, and then played in a test. One of five members was removed while another was cut off. The removed key
[led that node](thief-outlasts-the-cut.md), and sent it one entry that made a stranger a voter. Back in touch, the node heard of the removal and shut the removed key out.
But it followed the stranger, whose heartbeats had ever higher terms. The three sound members took those terms from it, and did not serve for the 30 s that this went on.

**Cause.** A membership counts from the moment that it is in a log, and a follower took any that its leader sent. It says who may lead, whom the
boot gate waits for, and where they are. Other nodes take the word of the newest log for all that.

**Fix.** No membership enters a log unless the node's own market has agreed to it (`consensus/src/configuration.rs`, `coordinator/src/log/configuration.rs`). The voters
must be those of an era, or of a change whose promotion is signed, and each member must be at a place that was signed for. A follower takes the entries before
a membership first, and applies them. A snapshot's membership is held against the snapshot's market, whose signatures are checked, now also those of a promotion.

The market of an empty or old disk may be in an era whose keys are all stolen. So the trust anchor has a say too (`Anchor::vouches_for`). A change on a branch that leaves the anchor
needs the consent of half of its members other than oneself. A node that was away while so many were removed can be misled in any case.

After a restart Raft does not know what is committed, so a follower could wait for ever to apply the agreement. But every log saves its commit point before it writes
a membership, and a leader sends the two together. It sends only what it had applied when it began to lead that follower, since it may be deposed at any time.

Two other ways were dropped. To discount what a removed key wrote fails, since it can first send the true entries of its own removal. To give a say only to
keys that an anchor proves leaves the false list in the log, where it still misleads the others' boot gates.

**Cost.** A follower that is behind acknowledges a membership only when it has applied the agreement to it. The peers' protocol has one new refusal. No stored form changed.
After a restore that loses a change which nearly doubled the members, too few may be left to consent. The next change then waits until the anchors are replaced, as the runbook says.
A removed key can still [add other entries](thief-outlasts-the-cut.md) to such a node's log.

**Test.** `keys_that_a_removed_key_has_named_are_shut_out_with_it`, `a_node_takes_no_membership_that_a_majority_has_not_signed_for`,
`an_anchor_vouches_for_no_branch_that_a_former_majority_and_one_member_have_signed`, `a_promotion_that_a_membership_shows_must_be_signed`,
and for the commit point `a_membership_that_only_the_leader_holds_is_taken_after_all_have_rebooted`
