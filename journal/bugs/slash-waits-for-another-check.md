# One lease's slash waited while another's proof was being checked

**How it showed.** Found by reading, and then shown by the test: a proof that queued for its check held up a staller's slash for as long.

**Cause.** A coordinator named only proofs that it had found valid, and could not clear an expiry until then. That mark is one number for all leases.

**Fix.** That a request came in time is true whatever its check finds. So a coordinator names it at the expiry, and takes the name back if
the proof is bad. A name that was taken back stays in the lease, so that a leader cannot replay it.

**Cost.** A checkup can withdraw a name, which changes the log's format.

**Test.** `a_proof_that_is_still_being_checked_holds_up_no_other_slash`, `a_receipt_that_is_withdrawn_saves_no_lease_though_it_is_replayed`
