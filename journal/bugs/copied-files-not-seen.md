# Restored files are not seen as copies, so the network forks with no `resume`

**Found by** an independent model, testing the operator's tools.

**How it showed.** Every node's files were copied at one time, and five more payments were acknowledged. After a power cut each data directory was restored in place, as `rsync --delete` leaves it, or into a new folder with no `anchor.seal`. The nodes served by themselves, and acknowledged a payment as number 2, after 6. The copies must be under an hour old.

**Cause.** `server/stamp_file.rs` knows the data only by the inode of the `log` folder, and takes a missing seal for no copy.

**Fix.** The seal names the log's newest file, with its inode, time of birth and length, and a node that takes part renews it each second, as a new file. A log of 0.4 or later with no seal is a copy. A new log gets an empty seal at once, so that a newcomer is none.

| restore | what shows it |
|---|---|
| the log's files are replaced | the newest has another inode |
| they are overwritten | it is shorter, or gone with no later one |
| the seal is restored too, in either way | it names an inode that it no longer has |
| the seal is left out | the data directory's layout |

| option | verdict |
|---|---|
| Name a lasting file, such as `owner` | `rsync` leaves an unchanged file alone |
| A file that was born, or changed, after its last write is a copy | It needs no renewal. But `cp -r` passes, and `chown -R`, which some hosts run at each mount, would stop every restart |
| Name the newest file only when the node stamps | It is gone within seconds under load |
| Sync the log before its length is noted | Not needed, and a second caller of `fsync` on that file could disturb its order of syncs |

**Cost.** One small file and two syncs a second. A node whose log has lost synced bytes now doubts its disk while no majority runs. So may one whose log's disk stalled for the moment before a power cut.

**What is left.** A copy from the last second before a node ended, if it is written back into the same files, or the log had just begun another. Files and inodes are then as after a power cut a moment earlier, but for times that `chown` changes too.
To close that, the seal would have to be synced before every acknowledgement, and a restore of the seal with the rest would still pass. Under an earlier release, before the switch, nothing renews the seal.

**Tests.** `a_network_whose_files_are_restored_in_place_or_without_their_stamps_waits_for_its_operators`, and those in `server/stamp_file.rs`.
