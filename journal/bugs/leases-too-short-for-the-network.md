# Some leases had too little time for the network

**How it showed.** By reading, and then in the tests below. A backend's leaf got no time to deliver its proof. Under
`timeout` and `duplicate` a lease could be 1 s long.

**Cause.** Only the stand-in says how long its proofs are. The two policies got a tenth of the allowance, so that their
only rescue would come sooner.

**Fix.** A backend's leaf has time for `max_proof_bytes`. Every policy has the whole allowance.

**Cost.** A backend's leaf has a lease 4 s longer. Under `timeout` and `duplicate` a stall is noticed 9 s later, so
their published figures are now too good.

**Test.** `a_leaf_of_a_backend_has_time_to_deliver_the_longest_proof`,
`a_lease_has_the_allowance_for_the_network_under_every_policy`.
