# A few accounts could make every newcomer's lease last for hours

**How it showed.** Each new account delivered its first proof just before expiry, and the next account's lease was several times longer.

**Cause.** An account's first proofs counted as at most 16 times the mean of all first proofs, which the account before it had just raised.

**Fix.** The bound is now 16 times the quickest first proof, or the declared work if that is more. Late proofs cannot raise it.

**Still open.** The cap, the deviation and a newcomer's margin multiply. After a few late first proofs, a first lease is hundreds of
times its job's work: a wide seed of the simulation gave a staller 348 s for a short job. The job is raced long before, so no batch is
late, but the slash comes minutes later. `late_first_proofs_do_not_give_a_newcomer_minutes_for_a_job_of_a_second` is expected to fail.

**Cost.** None. One number for the fleet replaces one for each prover.

**Test.** `many_accounts_do_not_compound_what_is_expected_of_a_newcomer`.
