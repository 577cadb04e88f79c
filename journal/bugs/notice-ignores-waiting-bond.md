# A waiting bond could not leave before an amendment

**Found by** an independent model, checking a record of clients' requests.

**How it showed.** A daemon gave an unproved job back late, and its owner left as soon as an amendment was agreed. The bond was still locked when the amendment came into force.

**Cause.** The notice period went by the leases' expiries. After a late give-back a bond can wait ten minutes longer.

**Fix.** The notice covers the waits that have begun. One that begins later, for a lease that was open at the agreement, ends one and a half unbonding delays before the amendment.
To cover every wait that might begin would have made each notice on a busy network ten minutes longer.

**Cost.** Such a give-back is free if its job is proved only after that, which is at least 70 s after the expiry by the default rules.

**Test.** `a_prover_whose_bond_waits_on_an_unproved_job_can_leave_before_an_amendment_too`.
