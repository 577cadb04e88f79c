# A prover that revoked its hot key just after delivering kept its bond, and it stayed locked

**How it showed.** In a run of the outside checker, a delivery met a change of leader, and its key was revoked a second later. The bond was
still locked three minutes after the expiry.

**Cause.** The coordinators named a request that the market would never take, so the lease could be neither paid nor slashed.

**Fix.** At first the coordinators did not name such a delivery, which [slashed punctual proofs](revocation-voids-a-proof.md). Now the market
takes it if a majority had it and it is valid. Any other is slashed as an expiry. Either way the lease ends soon after its expiry.

**Cost.** None.

**Test.** `a_valid_proof_that_a_majority_had_is_paid_promptly_though_its_hot_key_is_then_revoked`,
`a_forgery_whose_hot_key_is_then_revoked_costs_just_the_bond`, `a_revoked_key_s_proof_that_no_majority_had_saves_no_bond`
