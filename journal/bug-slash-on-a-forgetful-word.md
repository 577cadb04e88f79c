# A proof that a majority had was slashed, on the word of a coordinator that had lost its disk

**How it showed.** Found by reading, and then shown by the test. Three of five had a proof in time. One of them lost its disk and recovered, and then
the other two were down at the expiry. The prover was slashed 10 s later, though never more than a minority had failed.

**Cause.** Where nobody had named a request, any majority's word was enough, even with [one that may have forgotten](bug-restart-forgets-a-proof.md).

**Fix.** If that majority needs a coordinator that has restarted during the lease, the slash waits until every member has cleared the
expiry, for up to 150 s (`Lease::wait_for_absent`). One name is then enough to put the lease [in doubt](bug-withheld-proof-in-doubt.md).

**What is left is a known issue.** If they stay down for longer, those that are up see just what they would see of a staller. To excuse it would let
every staller off after a restart, for as long as those members are away. To wait without a bound would let a dead machine lock stake for good.

But they need not see the same. A node that has lost its disk could copy its peers' memos before it counts as recovered. While only a minority
has failed, it reaches at least one other holder. That needs a new exchange between peers, and has not been written.
A majority that is down or cut off is no such case: the lease clock stands still, and the proof is paid afterwards.

**Cost.** While a member is down, a restart of others can put a staller's slash off by 150 s. The job is reissued on time.

**Test.** `a_proof_that_a_majority_had_is_not_slashed_on_the_word_of_one_that_has_forgotten_it`,
`a_staller_is_slashed_after_a_restart_whether_or_not_the_absent_coordinators_return`,
`a_proof_is_paid_though_the_majority_that_had_it_is_away_for_minutes`. What is left is shown by
`a_proof_is_not_slashed_if_one_holder_loses_its_disk_and_then_the_other_stays_down`, which is expected to fail.
