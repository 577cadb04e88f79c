# A repeated `rollup set-terms` was refused, though it had applied

**Found by** the test that repeats every command after all that follows it.

**How it showed.** `set-terms --window 2h --from 3` applied. After batch 3 and a change of the backlog limit, the same command
exited with 3 and `already_accepted`. Without `--from`, a later scheduled change made it fail with `change_pending`.

**Cause.** What a command leaves out is taken from the terms as they are now, so the repeat was another order.

**Fix.** Where it would fail so, it succeeds if that batch and every later version have its changes already.

**Cost.** None more. Each run still burns an order's fee: it must take a nonce, or an earlier change that is on its way could apply after it.

**Test.** `a_command_about_a_batch_is_the_same_request_after_abandons_a_rewind_and_new_terms`.
