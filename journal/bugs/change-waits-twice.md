# After reboots beside a dead member, a change of members takes half a minute

**How it showed.** Wide seeds 9000050 and 9000091. Every machine rebooted while a change was joint, and one member was dead. The change had not ended 30 s later.

**Cause.** A node that has rebooted asks the others which proofs they had, and gives a silent one 10 s. It asks again for the change, where a majority
that has finished asking is enough. But all finish at about the same moment, and a node never asked again one that had said "not yet". So it waited another 10 s.

**Fix.** It asks each peer until that one has finished, and keeps its first list (`receipts/inquiry.rs`).

**Cost.** A few more questions, for at most those 10 s.

**Test.** `a_change_waits_only_once_for_a_dead_member_after_a_cold_start`

The inquiry and its doubts have since given way to [receipts and gaps](../receipts.md).
