# A give-back at once after a late claim was slashed

**Found by** an independent model, testing the market.

**How it showed.** A prover renewed its offer, claimed it 5 s later, gave it back at once, and lost its bond.

**Cause.** The free quarter ran from the offer. The manual counts it from the claim.

**Fix.** It is a quarter of the time from claim to due. That never ends sooner than the old one, so older daemons stay safe.

**Cost.** None for the job: the prover could have let its renewed offer lapse for nothing. A claim after due has no free time.

**Test.** `the_free_quarter_of_the_time_to_due_runs_from_the_claim`. The fuzzer's referee had the old rule, and has the new one.
