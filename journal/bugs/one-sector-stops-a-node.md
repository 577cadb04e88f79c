# One dead sector, or one flipped bit, stopped a node until a person acted

**Found by** an independent model, reading the project's records. Both were [choices](three-rules-for-one-disk.md) that we had made, and three fault tests had been changed to leave the bit alone.

| what stopped the start | fix |
|---|---|
| A segment of blobs could not be read | The node does without it, fetches what it needs from its peers, and tries the segment every 10 s. Meanwhile a blob that is not in the index is *unknown*, and not absent, so nothing is written off. Missing memos are a gap, as after damage |
| The last byte of `history/version` had a flipped bit, and so named another format | A number that is one bit off is put right, if the manifests pass their checksums and each journal begins with a sound write, whose end names the format too. Any other still stops the node |

**Cost.** While a segment stays unreadable, no node can write anything off. Deleting its file ends that. A node whose every segment fails now starts, and reports a gap, where it used to wait.

**What is left.** A dead sector in the log, or in what the history needs in order to open, still stops the start. The log's may hold a vote. The history's could be set aside once a peer is whole, which is not built.

**Tests.** `a_node_starts_without_a_segment_that_it_cannot_read_and_takes_it_up_later`, `a_flipped_bit_in_the_number_of_the_history_s_format_is_mended`. The three fault tests flip that byte again.
`a_start_that_cannot_read_deletes_nothing` demanded the stop, and now demands that the node is not whole and writes nothing off.
