# A daemon claims a long job while it owes a short one

**Found by** an independent model, testing backends and programs with spans. **It is open.**

**How it showed.** A backend hung once, and its job was given back at the expiry. The daemon, of one slot, claimed a long job. A rival then won the first, so the debt had no slot until its last moment, and was slashed. It ran only with 90 s to make good, and depends on timing. A restart within an offer's lifetime does the same.

**Cause,** from reading. `prover/session/making_good.rs` counts only the debts that are being proved.

**A fix to try.** Take no job that would leave an open debt no slot before its last chance.

**Test.** The case `long_job_takes_the_debts_slot`, of the group `open`.
