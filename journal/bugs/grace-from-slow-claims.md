# Provers could earn minutes of grace for late proofs by claiming slowly

**How it showed.** It was found by reading. One prover's slow claims had another's late proof paid.

**Cause.** The grace followed the mean time from an offer to its claim, and provers choose that time.

**Fix.** Only a majority's own delay earns a grace. A flood that does make a majority's queues long still earns it, because an honest
proof that waits in those queues cannot be told from a late one.

**Cost.** A fleet whose own network is jammed, while the coordinators are not, gets no grace.

**Test.** `slow_claims_earn_a_late_proof_no_grace`
