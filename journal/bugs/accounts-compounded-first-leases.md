# A few accounts could make every newcomer's lease last for hours

**How it showed.** Each new account delivered its first proof just before expiry, and the next account's lease was several times longer.

**Cause.** An account's first proofs counted as at most 16 times the mean of all first proofs, which the account before it had just raised.

**Fix.** The bound is now 16 times the quickest first proof, or the declared work if that is more. Late proofs cannot raise it.

[A second fix](first-leases-lasted-minutes.md) keeps that bound from multiplying with a newcomer's margin.

**Cost.** None. One number for the fleet replaces one for each prover.

**Test.** `many_accounts_do_not_compound_what_is_expected_of_a_newcomer`.
