# The history checker took a repeated claim for a new lease

**Found by** `coppice sim` on 0.3.0, with tight batches and 30% of the provers cut off for four minutes: `l1-1/2/3.4/0 was granted after a proof of its job was acknowledged`.

**Trace,** on the market of 0.3.0:

| seconds | |
|--:|---|
| 58.85 | The prover delivers a merge on its notice. That delivery is its claim |
| 59.17 | A majority has logged receipts, so the offer becomes a lease, which expires at 74.65 |
| 60.00 | The prover is cut off, and two coordinators die with the check undecided |
| 63.45 | A rival wins the job |
| 300.72 | The prover is back, and claims. It gets the first answer: a lease that expires at 74.65 |

**Cause.** The check was wrong. It dated every grant by the claim, and knew a repeat only if the lease had won. The market granted nothing after the win. The second case in that run is the same.

**Fix.** A late claim is a repeat if its lease had a proof on a notice before the win, and its stated expiry shows a grant from before the win.
The lease clock at the win is bounded from the latest grant of an ordinary claim, since that clock runs no faster than a true one.

**Left.** That bound has the checker's usual tolerance, of two seconds and eight hops. It applies only to leases with a proof on a notice. The outside checker's P14 has no tolerance, since it compares the market's own records.

**Test.** `a_late_claim_may_get_a_lease_that_its_proof_made_before_the_win_but_no_later_one`.
