# A backup to a slow disk lacked the data of accepted batches

**Found by** an independent model, testing the operator's tools of 0.4.0.

**How it showed.** The disk that a backup was written to stalled for 45 s. The file was called whole, and after a rollback to it three batches failed with `inputs_lost`.

**Cause.** Segments that had grown were copied a second time. The node had meanwhile finished those batches and punched their blobs out, and the second copy replaced the sound first one.

**Fix.** The segments are pinned together with the log, and only what has been appended is added. [The check](../backups.md#what-makes-it-whole) takes a hole in a batch's data for damage, and the backup is then taken again, once.

**Cost.** None. **Test.** `a_hole_that_is_punched_after_the_first_copy_stays_out_of_it`.
