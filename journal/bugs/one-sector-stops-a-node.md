# One dead sector, or one flipped bit, stopped a node until a person acted

**Found by** an independent model, reading the project's records. Both were [choices](three-rules-for-one-disk.md) that we had made, and three fault tests had been changed to leave the bit alone.

| what stopped the start | fix |
|---|---|
| A segment of blobs could not be read | The node does without it, fetches what it needs from its peers, and tries the segment every 10 s. Meanwhile a blob that is not in the index is *unknown*, and not absent, so nothing is written off. Missing memos are a gap, as after damage |
| The last byte of `history/version` had a flipped bit, and so named another format | A number that is one bit off is put right, if the manifests pass their checksums and each journal begins with a sound write, whose end names the format too. Any other still stops the node |
| The log could not be read, or the history opened | `server/dead_sectors.rs` looks for a file that gives `EIO`. If one still does after 10 s, and a majority of the members is whole without this node, the store is set aside, and the node starts as after damage. To go by time alone would set every log aside when all the disks fail at once |

**Cost.** While a segment stays unreadable, no node can write anything off. Deleting its file ends that. A node whose every segment fails now starts, and reports a gap, where it used to wait.

A node with such a file and no whole majority takes up to a minute to exit.

**What is left.** A dead sector in the trust anchor, the key or the note of ownership still stops the start.

**Tests.** `a_node_does_without_a_log_and_a_history_that_it_cannot_read`, `a_node_starts_without_a_segment_that_it_cannot_read_and_takes_it_up_later`, `a_flipped_bit_in_the_number_of_the_history_s_format_is_mended`. The three fault tests flip that byte again.
`a_start_that_cannot_read_deletes_nothing` demanded the stop, and now demands that the node is not whole and writes nothing off.

**A regression.** An independent model made every read fail for 30 s. The node set its sound log aside, and when another node died meanwhile there was no service.
So nothing is set aside while the `owner` note is unreadable too. `a_node_whose_every_read_fails_for_a_while_keeps_its_log_and_its_history` shows that.

**In the middle of a table.** An independent model, testing this fix, put the dead sector where only a compaction reads. The node stopped, found the ends of its tables sound, started, and stopped again.
Now all of each table is read, once, and only the file that failed is tried again. So a node with long tables takes longer to exit after any failure of its disk.
`all_of_a_table_is_needed_since_a_compaction_reads_it` tests the choice of bytes, and no test in CI has such a sector.

**In the middle of a file of long values.** We had assumed that no compaction reads one. It does once a quarter of the file is deleted, as eviction does.
So a node with a history store now reads those files whole too, which `local_bytes` bounds. To do so on every node would keep one with terabytes down for hours after any failure of its disk.
Without a store such a sector stops nothing: the node shows `repairing`, and its peers answer for it, until it has a new disk.
