# After a stalled disk and a power cut, every node takes its files for copies

Open. **Found by** an independent model, testing the fixes of batches side by side, the daemon and the seal.

**How it showed.** The anchors are on another disk than the data, as the guide advises. The data volumes stall for 2.5 s, and then all machines lose power. All three nodes say that their files are copies, advise `rollback` first, and wait for `resume`.

**Cause.** It came with [the fix for copied files](copied-files-not-seen.md). `LogEnd::of` notes the log's length with its unsynced bytes, and the seal is synced on the other disk. The seal had 37,945 bytes, and the disk 37,581.

**Proposed fix.** Note the last synced length.

**Script.** `stall_then_power_cut`.
