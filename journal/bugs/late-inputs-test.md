# A test of late inputs failed now and then (no bug in this code)

**How it showed.** In commit `21b9819`, the test of a prover whose inputs come late "gave up waiting for a lease to expire without being given back".

**Cause.** Not traced. That commit lets a daemon work on after its lease has expired, and the test waited for that in real time.

**Fix.** None is needed here. That commit is [set aside](../README.md#work-that-was-set-aside), and neither the test nor that behaviour is in use.
This daemon claims large inputs [only when it has them](dragged-download.md), and gives a job back before its lease expires.

**Cost.** None.

**Test.** `a_job_that_never_finishes_is_given_back_before_its_lease_expires` and `a_download_that_is_dragged_out_costs_no_bond`, both on a paused clock.
