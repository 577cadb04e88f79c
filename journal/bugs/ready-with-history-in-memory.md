# On a full disk, a new member said that it had history which was only in its memory

**How it showed.** By reading, and then by the test. A change of members waits until the new ones say that they have their own copy of everything.
On that word the old ones leave. A power cut would then have lost all history since the disk filled, unless the log still held it.

**Cause.** Since [history waits for room](others-fill-disks.md), a sync can answer "not now". `gather_all` took any answer for a yes.

**Fix.** It takes only a yes.

**Cost.** A change of members waits until enough of the new members have room on their disks.

**Test.** `a_node_whose_history_waits_in_memory_does_not_say_that_it_has_everything`, and for the other callers
`history_that_waits_in_memory_is_no_copy_and_lets_no_blob_go`
