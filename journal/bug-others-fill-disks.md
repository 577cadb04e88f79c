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
That can be prevented, but raft-log and fjall would have to write inside files that are allocated already. Until then, a quota or a file system
of the node's own does it.

At first the ballast took at most half of the free space, which failed in two ways. It did not cover a large reserve. And nodes that shared a disk
heard of a batch at once, each took its half, and together they took the last byte. Now it may take what lies above the watermark for new work, which is
all that the node has voted for, and it measures the disk again after each 16 MiB.

A backend's batch reserves up to 2 GiB, so five nodes on one disk used up 15 GB with six small batches, and refused the next. Nodes now see that they share
a file system, and keep 256 MiB each at most. Local clusters keep none (`ballast = false`).

A node did not start again if the write that failed was of history, and the state machine was the first to report it. It now does.

**Cost.** Up to 48 MiB of each node's disk, and what is reserved, are really taken. A `statvfs` before each write. A new file in the data directory, and a new setting.

**Test.** `an_open_batch_finishes_though_other_programs_fill_a_majority_of_the_disks`,
`a_whole_tree_is_proved_on_large_disks_of_which_other_programs_take_the_last_byte`, and on real disks the case `others_fill_disks`.
Its variant `refused` makes syncs fail, and `greedy` shows what remains. For the ballast's size,
`nodes_on_one_file_system_do_not_each_take_all_that_is_reserved`, `all_that_is_reserved_is_allocated_on_a_nearly_full_disk` and
`nodes_that_share_a_disk_and_hear_of_a_batch_at_once_leave_each_other_room_for_proofs`.
