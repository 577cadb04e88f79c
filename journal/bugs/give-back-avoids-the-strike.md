# A prover whose proof crashed the checkers avoided its strike by giving the job back

**How it showed.** Found by reading, and then shown by the test.

**Cause.** An abstention names a lease, which had ended by the time that the word reached the log. Coordinators forgot its checks too.

**Fix.** The market counts abstentions on a lease for two minutes after its give-back (`lease/unchecked.rs`), and a coordinator goes on
watching a backend's check that had begun. Those that would have made the lease stuck are a strike, and count on the record as a
forgery does. No honest prover gives back a job that it has delivered.

**Cost.** A few dozen bytes in the market for each give-back of a claimed lease, for two minutes. That changes the snapshot's format.

**Test.** `a_give_back_that_overtakes_the_abstentions_does_not_avoid_the_strike`,
`a_check_that_fails_after_its_lease_was_given_back_is_still_an_abstention`
