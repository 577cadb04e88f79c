# An old disk admits a newcomer whose change was cancelled

**How it showed.** Found by reading, and then reproduced. A node that was restored from a backup made while the newcomer
was learning answered its key as a member's, though its anchor was current.

**Cause.** The anchor took the removed keys from the eras alone, and a cancelled newcomer is in none.

**Fix.** Each era keeps the agreements that were given up on the way to it, with their consents, and their newcomers are
retired like any leaver. Serials must now have no gaps, so nobody can leave such an agreement out. We did not choose to
ignore the names in a log that is older than the anchor: after a power cut a snapshot can be that old, and newcomers in
the log may be needed for the election.

**Cost.** The anchor's file, the snapshot and the API's `Era` and `Transition` have a new field. A cancelled newcomer
exits as removed, and needs a new key to try again.

**Test.** `a_newcomer_whose_change_was_cancelled_is_not_heard_by_a_disk_from_that_time`
