# Each store had its own idea of damage, and destroyed sound data

**How it showed.**

| what happened | the log | history | blobs |
|---|---|---|---|
| A read gave `EIO` during one start | stopped the node | was set aside | **were deleted:** all 36,088 bytes of an accepted batch |
| Another version's format | stopped the node | **was set aside,** and the node served without it | were deleted |
| A corrupt record that looked like a torn end | was cut off with all that followed, and no copy was kept | the same | the same |

**Cause.** Three stores each decided what an error means. Two took `EIO` for a dead sector, but a network disk gives it too while its path is down.

**Fix.** The crate `disk` has the one rule. Only bytes that were read, and are wrong, are damage. An unknown format stops the node. Any other
error changes nothing. Every cut goes through `cut`, which first copies the end, and every damaged store through `set_aside`, which replaces no earlier one.
The log's end is now judged from bytes in memory, before raft-log opens it, so raft-log cuts nothing.

**Options.** The first and the third [were built later](one-sector-stops-a-node.md).

- *Start without a segment that cannot be read, and scan it later.* That keeps a node with one dead sector up. But it needs a third state of a segment in the
  index, the sweep and the recall of memos. We chose to stop, as the log always did. The price is that a dead sector now needs an operator.
  A running node still fetches another copy of a blob that it cannot read, and shows `repairing` while its scrub cannot read the history.
- *Count `EBADMSG` and `EUCLEAN` as damage,* since file systems report their own corruption so. No bytes were read, and `fsck` may bring them back, so they are failures.
- *Tell a flipped bit in fjall's `version` from another format.* The marker has no checksum, and 2 and 3 differ in one bit. A wrong stop costs one node's time, and a
  wrong repair strikes every upgraded node at once. So the tests that flip bits now leave that one byte out, and another test demands the stop.
- *Refuse to cut when the disk has no room for the copy.* A write that finds no space leaves a torn end, so a full node would never start again. It cuts without a copy, and says so.

**The ballast had a like fault.** It believed `fallocate`, which on ZFS succeeds and reserves nothing, and so overstated free space by about 550 MiB.
A new spare now passes the same test of its blocks as one that is found at a start. With a stand-in for ZFS the error is 0 MiB.

**Test.** `a_start_that_cannot_read_deletes_nothing`, `history_of_another_format_is_refused_and_left_untouched`,
`whichever_bit_is_flipped_opening_the_log_destroys_no_byte`, `what_is_cut_off_a_journal_or_a_segment_is_kept`,
`where_allocating_ahead_reserves_nothing_no_ballast_is_counted`. The seeds from 40,000,000 fail reads, and the planted bug is `failed-read-is-damage`.
