# One member's faults made the watcher tell the guardian to end an honest network

**Found by** an independent model, testing the bridge's money.

**How it showed.** A member read a false Ethereum node, was cut off, and had its Ethereum node mended. It then denied every true sheet, and `CoppiceFalseSheet` said to freeze.

**The cause.** Once contradicted, a node denied any sheet that it lacked, without the barrier that tells lag from loss. By reading, a false node alone could also have it deny a true hash, by showing that under another number.

**The fix.** A node keeps no verdict: [each finding stands on its own](../majority-at-once.md#when-a-member-denies-a-sheet). It never denies a hash of its own, and names the number with the hash.

**What it cost.** A contradicted node whose barrier takes over half a second says meanwhile that it only lacks the sheet. It serves in neither case.

Tests: `a_member_that_is_misled_and_then_cut_off_denies_no_true_sheet`, `a_member_that_is_alone_raises_an_alarm_only_if_no_cut_and_no_false_node_explains_its_word`.
