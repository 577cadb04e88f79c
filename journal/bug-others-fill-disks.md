# Another program filled the disks, and the nodes stopped

**How it showed.** By reading, and then on real processes: `dd` filled each node's file system, and the nodes exited within
seconds. With a little space left they stayed up, but no open batch finished.

**Cause.** Space was reserved only in a node's own accounts. Nothing kept it from other programs.

**Fix.** A *ballast* file holds what the open batches have yet to store, and three small margins. It counts as free.

- Each writer (the log, snapshots, blobs and history) makes room just before it writes. We did not free it on a timer: the log would
  meet the full disk first, and a `dd` that is still running would take whatever was freed.
- While a majority is short, the watermarks for blobs and history go by margins of 16 MiB, not 256. Otherwise every node would need 768 MiB of ballast.
- A program can still take the room between its making and the write. The node then starts again by itself, while it has ballast.

What remains: a program that goes on taking each free byte gets 128 KiB or more of the ballast each time, and when that is gone the node stops.
To prevent that, raft-log and fjall would have to write inside files that are allocated already. Nor is all of a reserve allocated if it is over
half of the free space and would leave under a sixteenth of the disk, since several nodes may share one.

**Cost.** Up to 48 MiB of each node's disk, and what is reserved, are really taken. A `statvfs` before each write. A new file in the data directory.

**Test.** `an_open_batch_finishes_though_other_programs_fill_a_majority_of_the_disks`,
`a_whole_tree_is_proved_on_large_disks_of_which_other_programs_take_the_last_byte`, and on real disks the case `others_fill_disks`.
Its variant `greedy`, and `all_that_is_reserved_is_allocated_on_a_nearly_full_disk`, show what remains.
