# Another program filled the disks, and the nodes stopped

**How it showed.** By reading, and then on real processes: `dd` filled each node's file system, and the nodes exited within
seconds. With a little space left they stayed up, but no open batch finished. After a first fix, a program that went on taking every
freed byte still stopped them within 30 s.

**Cause.** Space was reserved only in a node's own accounts. The first fix held it in a *ballast* file, and shortened that just before each write.
To free space and then write is a race, and a program that does nothing else wins it.

**Fix.** What has to be written on a full disk goes into space that is never free.

- The ballast is a folder of *spares*: empty files with 4.25 MiB allocated ahead. It holds what the open batches have yet to store, and three
  small margins, and counts as free. A spare is renamed into the next file of the log, or the next segment of blobs. No format changes.
  Its new name is synced before its first record, since the next run trusts any file that has one.
- fjall makes its own files, so it cannot use spares. But the log holds all that history and snapshots would say. So while there is no room, history
  is kept in memory, a sync of it is answered with "not now", and no snapshot is saved. The node vouches for none of it, and no log is dropped until a majority has synced it.
- A disk that was filled only once should not leave those waiting. So a spare is given to the file system each second while a write lacks room.
  Once one has been taken by somebody else, no more are given for 15 minutes.
- While a majority is short, the watermarks for blobs and history go by margins of 16 MiB, not 256. Otherwise every node would need 768 MiB of ballast.
- The last byte can still go between a look at the disk and a write. The node then starts again by itself, in a spare. With no space and no spare
  it stays up, answers nobody, and starts again once there is any.

**What remains.** A ballast is finite, and the log grows by about 8 MiB in a quarter of an hour even at rest. While a program takes all that is freed,
the log cannot be dropped. So proofs are stored for about 20 minutes if little is reserved, and after about an hour the node waits for space.
That is a known issue: `on_a_full_disk_a_log_that_stays_short_needs_only_a_few_spares` is expected to fail. Giving a purged file back to the spares would pass that test, and cure nothing:

- raft-log only appends, and cuts off any zeros that it finds at a file's end. So a file must be emptied to be used again, and that frees its blocks. A trial on tmpfs
  emptied a spare and allocated it again in the very next call, beside a program that writes in a loop. It kept 17 of 60.
- On such a disk nothing is purged in the first place. That needs a saved snapshot, and history that a majority has synced, and neither can use spares.

A cure would need a log, snapshots and a table that all write over their own old bytes. Even that could only put the end off, if a majority is full and a batch is open. The batch may stay open for any time,
each of its offers leaves a record that is kept for good, and no fixed space holds them all.

**The ballast's size.** It may take what lies above the watermark for new work, which is all that the node has voted for. It measures the disk again after
each 16 MiB, since nodes that share a disk hear of a batch at once. Local clusters keep none (`ballast = false`).

Nodes that share a file system all reserve for the same batches, and a backend's batch may store 4 MiB for each job, which is 2 GiB at depth 8.
At first each kept 256 MiB at most, however large the disk. Now each keeps that, and all that is reserved as long as four times as much stays unused. It keeps what it has when the disk fills.
Five nodes with six batches of depth 6 hold their 15 GiB if 27 are free. On a tighter disk [they refuse some of those batches](promised-space-not-held.md).

**Cost.** Up to 51 MiB of each node's disk, and what is reserved, are really taken. A `statvfs` before each write. On a full disk, up to 64 MiB of history
in memory, and the log is read again for each spare that it fills. A new folder in the data directory, and a new setting.

**Test.** `a_spare_s_name_is_synced_before_it_has_a_record`, `wherever_the_power_is_cut_a_log_in_spares_keeps_what_it_synced_and_a_start_of_the_rest`,
`a_laggard_with_no_room_for_a_snapshot_keeps_its_log_confirms_nothing_and_catches_up_later`,
`on_a_full_disk_it_writes_only_into_spares_and_loses_nothing`, `blobs_go_into_the_ballast_s_own_files_and_are_found_there_after_a_restart`,
`history_is_read_from_memory_and_not_called_synced_until_the_disk_has_room`, `a_program_that_takes_whatever_is_freed_gets_one_spare`,
`a_node_with_no_byte_and_no_ballast_stays_up_and_starts_again_once_there_is_space`, and on a simulated disk
`a_whole_tree_is_proved_on_large_disks_of_which_other_programs_take_the_last_byte`. On real disks, the case `others_fill_disks` and its variants.
For the size, `nodes_on_one_file_system_can_hold_what_a_large_batch_reserves`, `nodes_on_one_file_system_hold_all_that_it_can_spare_and_keep_it_when_it_fills`,
`nodes_on_one_file_system_do_not_each_take_all_that_is_reserved`, `all_that_is_reserved_is_allocated_on_a_nearly_full_disk` and
`nodes_that_share_a_disk_and_hear_of_a_batch_at_once_leave_each_other_room_for_proofs`.
