# Stallers could hold all of a job's leases for hours

**How it showed.** In seed 7000851 of the cluster simulation, a staller got a lease of 215 s for a job of 400 ms. A job
has 18 leases at most, so 18 such stallers park it.

**Cause.** Each expiry added half to the job's next lease, with no limit, and that was multiplied by the ten times that
a new machine gets.

**Fix.** No lease is longer than `most_expiry`, 16 times its time to due, and the allowance.

**Cost.** A job that is more than about 16 times as hard as declared gets the time only [from a panel](slow-fleet-fails-sound-batches.md).

**Test.** `stallers_cannot_make_the_leases_of_a_job_grow_without_limit`.
