# A claim around the due time had no time for a free give-back

**Found by** an independent model, reading the code. The test then reproduced it.

**How it showed.** A prover renewed its offer for a long download, claimed it, and gave it back a second later. Its bond waited for a slash.

**Cause.** [The free time](give-back-after-late-claim.md) was a quarter of the time from claim to due, which may be nothing.

**Fix.** It is at least an eighth of the time from offer to due. A whole quarter of that was tried first, and also freed give-backs that the manual calls late.

**Cost.** Without races, a late claim can hold its job that much longer for nothing.

**Test.** `a_claim_around_the_due_time_has_its_free_quarter_too`.
