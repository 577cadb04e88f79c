# After `Operator::set_terms`, a good proof was called `bad_proof`

**How we knew.** An independent model, testing the SDK, changed the window through an `Operator`, and then the settings at a terminal. The next proof passed `batch verify`, and the SDK said to check the transactions.

**Cause.** `set_terms` pins its profile. After a failed check, the batch's agreed profile was compared with the caller's only if there was no pin.

**Fix.** It is always compared, and a difference is `profile_changed`. A pinned program that the rollup has under another key stays `bad_proof`: that is the fraud which the pin is for, and the advice to accept the change would complete it.
Pinning only what changes was the other option, but the guide promises the pin.

**Cost.** One more read after a failed check.

**Test.** `a_good_proof_under_other_settings_than_were_pinned_is_not_called_bad`.
