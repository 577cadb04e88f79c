# Following the advice after status 5 pays twice

**How it showed.** Another order took a transfer's nonce, so the command signed again under the next. That applied, and
its answer was lost. The message named the first nonce. The repeat was refused, and the payer started afresh.

**Cause.** The command line read a nonce for its advice, and the SDK chose its own.

**Fix.** The advice comes from the order that the signer has in doubt, with its `--nonce` and `--order-id`. If none is
in doubt, it says that the same command is safe.

**Cost.** None.

**Test.** `the_advice_names_the_nonce_that_was_used_last`, `a_request_applies_and_its_answer_is_lost`.
