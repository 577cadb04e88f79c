# A proof that a majority had was slashed, on the word of a coordinator that had lost its disk

**How it showed.** Found by reading, and then shown by the test. Three of five had a proof in time. One of them lost its disk and recovered, and then
the other two were down at the expiry. The prover was slashed 10 s later, though never more than a minority had failed.

**Cause.** Where nobody had named a request, any majority's word was enough, even with [one that may have forgotten](bug-restart-forgets-a-proof.md).

**Fix.** If that majority needs a coordinator that has restarted during the lease, the slash waits until every member has cleared the
expiry, for up to 150 s (`Lease::wait_for_absent`). One name is then enough to put the lease [in doubt](bug-withheld-proof-in-doubt.md).

**What is left is a limit.** If they stay down for longer, those that are up see just what they would see of a staller. To excuse it would let
every staller off after a restart, for as long as those members are away. To wait without a bound would let a dead machine lock stake for good.

**Cost.** While a member is down, a restart of others can put a staller's slash off by 150 s. The job is reissued on time.

**Test.** `a_proof_that_a_majority_had_is_not_slashed_on_the_word_of_one_that_has_forgotten_it`,
`a_staller_is_slashed_after_a_restart_whether_or_not_the_absent_coordinators_return`
