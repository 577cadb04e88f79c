# Introductions keep the members from connecting to a node that is not ready

**How it showed.** Found by reading, and then played in two tests. While a node checked an introduction, it shook hands with nobody.
Keys that had once been a majority could make one check take thousands of signatures, and pay only for its bytes.
After a power cut no node is ready, so a flood of those could have kept the whole network down.

**Cause.** The peer port's one thread decoded and checked each [introduction](newcomers-not-found.md). A branch from any earlier era was
checked to its end, and only then refused.

**Fix.** Another thread checks them, one at a time. A stranger's anchor is looked at only if it begins with all the eras that the node trusts.

**Cost.** A flood can still keep one core of a stranded node busy, and make a true introduction wait its turn. A member that has missed
a restore of every disk and the change after it learns of that change only from a member that it knows.

**Test.** `introductions_are_checked_one_at_a_time_and_keep_no_member_waiting_at_the_door`,
`a_node_checks_no_signature_of_a_branch_that_a_removed_key_shows_it`
