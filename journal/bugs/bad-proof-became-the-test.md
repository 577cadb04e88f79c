# One job with a bad proof took its provers out of service for good

**How it showed.** A backend made a wrong proof for one leaf, and its daemons never took another job
(`self_test_poison.py`).

**Cause.** A job became the backend's test job as soon as it gave a proof, before the check. So the test could never
pass.

**Fix.** A job waits beside its proof, and becomes the test job when that very proof passes its check.

**Cost.** None.

**Test.** `a_job_whose_proof_was_bad_is_not_the_test_of_its_backend`
