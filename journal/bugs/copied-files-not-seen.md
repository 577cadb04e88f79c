# Restored files are not seen as copies, so the network forks with no `resume`

**Found by** an independent model, testing the operator's tools. **It is open.**

**How it showed.** Every node's files were copied at one time, and five more payments were acknowledged. After a power cut each data directory was restored in place, as `rsync --delete` leaves it, or into a new folder with no `anchor.seal`. The nodes served by themselves, and acknowledged a payment as number 2, after 6. The copies must be under an hour old.

**Cause,** from reading. `server/stamp_file.rs` knows the data only by the inode of the `log` folder, and takes a missing seal for no copy.

**A fix to try.** Name the log's newest file too. Take a missing seal beside a log of this release for a copy.

**Test.** The cases `copied_files_need_no_resume` and `copied_files_need_no_resume --new-machine`, of the group `open`.
