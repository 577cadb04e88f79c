# A self-test repeats a long leaf while a short lease runs out

**Found by** an independent model, testing backends and programs with spans.

**How it showed.** A device failed for three seconds under a job of 1 s. The sound backend then proved its last leaf again, which was another rollup's long one, and the lease was slashed meanwhile. [An earlier fix](lease-waits-for-a-self-test.md) was meant to prevent that.

**Cause.** `backend/self_test.rs` uses the latest leaf and merge, however long.

**Fix.** A job of over 10 s replaces only a slower one as the test. That does not help a backend that has proved only long jobs, so a job that reaches its [last start](slow-job-is-cut-until-slashed.md) is *pressed*, and then waits for nothing but a slot.
A try that jumps the queue so counts only if it succeeds. After a failure it is made again in 2 s, so a backend that is still starting is not blamed on the job.

**Rejected.** To go ahead of the test sooner. Where all jobs are alike, the two would often share a device that has room for one.

**Cost.** A test with a small job may pass on a device that fails large ones. A pressed job may run out of memory beside the test, or fail that.

**Tests.** `a_long_job_is_the_test_only_until_there_is_a_quicker_one`, `a_pressed_job_waits_neither_for_a_long_job_nor_for_a_self_test` and `a_self_test_that_outlasts_a_lease_costs_no_bond`. The script was `self_test_outlasts_the_lease`.
