# A node stopped for good when its history met a disk that was full for a moment

**How it showed.** On real processes, with a sync of the history refused for lack of space. Two nodes of three started again, and the third
exited with "this node's storage has stopped".

**Cause.** A node [starts again by itself](others-fill-disks.md) if its disk is nearly full, or if the error says so. But the log could notice
that storage had stopped before storage had said why. With a quota, or space that had come back, nothing then pointed to a full disk.

**Fix.** The node waits for storage's own reason.

**Cost.** None.

**Test.** `a_full_disk_is_known_for_one_though_the_log_stops_before_storage_has_said_why`, and the case `others_fill_disks refused`. It is a race between threads, so the case does not show it every time.
