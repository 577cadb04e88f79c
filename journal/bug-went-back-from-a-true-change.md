# Two restored machines of five lose a payment, though the others have told them of it

**How it showed.** In a test of [going back from a lost change](bug-newcomer-of-a-lost-change.md). Three members grew to five while one founder was away. The other two founders got back
their disks and anchors from before that, and the newcomers showed them the change. When the third founder returned, they went back from it, shut the newcomers out, and served without an acknowledged payment.

**Cause.** Three of the five knew nothing of the change, and that was taken to mean that most disks were old. But a member that was away knows nothing of it either.

**Fix.** A member goes back only if the histories have already forked. It asks the change's members for the lineage of what each knows to be committed
(`consensus/src/fork/inquiry.rs`), and compares those that lack the change with the rest. If there is no fork, they all catch up.

**Cost.** The peers' protocol has one new request. A restored founder whose newcomer falls silent before it has shown a fork waits for that newcomer, or for its own next start.

**Test.** `founders_that_have_not_forked_catch_up_with_the_newcomers_that_they_have_met`, `two_lineages_contradict_only_where_both_have_an_entry`,
`restored_founders_get_over_the_newcomers_of_a_lost_change_that_reboot_with_them`
