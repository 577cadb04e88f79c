# A leader that kept a proof out of the log had its prover slashed

**How it showed.** One altered leader blanked a daemon's deliveries. Four coordinators held each proof, and the daemon was slashed all the same.

**Cause.** The wait for a held proof held up every other slash too, so it needed a bound, and at the bound it slashed.

**Fix.** A lease whose delivery [a majority has named](slashes-put-off.md) holds up no other, and at the bound it is excused.
If the leader drops the names too, no majority ever passes the expiry, and the lease is excused as well.
[Give-backs are named too](censored-give-back.md).

**Cost.** While a leader censors a majority's names, a staller's lease can be excused with the rest.

**Test.** `a_proof_that_all_had_in_time_and_that_never_reaches_the_log_costs_no_bond`,
`a_request_that_a_majority_received_saves_its_own_lease_and_holds_up_no_other`
