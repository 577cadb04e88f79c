# A restarted node logged "dropped a corrupt blob" on a sound disk

**How it showed.** Three times in long runs with faults, each time for a forged proof of 100 kB. That is evidence, so it
looked like lost data, though every node still gave it.

**Cause.** Nothing was lost. Once a majority has archived a forgery and its retention has passed, a sweep punches its
blob out of the segment and leaves the header. A restart reads only headers, and takes the blob to be there. A peer that
repairs itself asks for the blob and for the archived copy at once. The read of the blob then failed its checksum. A false
alarm matters, because the runbook says to treat a faulty disk as lost.

**Fix.** When a blob from an earlier run fails its checksum, the node looks at where its hole would be. If that holds
only zeros, the blob is forgotten in silence.

**Cost.** None. Damage that leaves 32 KiB of zeros at just that place is repaired as before, with no warning.

**Test.** `a_forgery_that_was_archived_and_pruned_is_not_called_corrupt_after_a_restart`.
