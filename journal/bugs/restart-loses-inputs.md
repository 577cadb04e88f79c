# A daemon that was restarted under a lease could not fetch its inputs again in time

**How it showed.** A daemon on a line of 100 kB/s fetched a leaf of 3 MB, claimed it, and was killed. The next run found the lease,
and began a download that was longer than the lease. So the lease ran out, and a quick rival's proof would have cost the bond.

**Cause.** The daemon [claims large inputs once it has them](dragged-download.md), however long they took. But it had them only in memory.

**Fix.** Those inputs are written and synced before the claim is signed (`prover/shelf.rs`), in `inputs/` under `$COPPICE_HOME` or `~/.coppice`.
A lease from an earlier run tries them first. They are deleted when two coordinators have confirmed that the lease has ended, but for the latest.
To give the job back at once would not do: that is free only in the first moments of a lease.

**Cost.** One synced write for each job with large inputs, and their space on the prover's disk. If the disk cannot be written the
daemon warns and works on, and a restart then needs the download, as it does on a new disk.
[The lease has time for that](restart-on-a-new-disk.md).

**Test.** `a_daemon_that_is_restarted_under_a_lease_does_not_fetch_its_inputs_again`, `a_restarted_daemon_keeps_the_inputs_of_a_lease_that_its_gateway_hides`,
`a_backend_s_large_leaf_is_checked_by_its_digest_and_kept_on_disk`
