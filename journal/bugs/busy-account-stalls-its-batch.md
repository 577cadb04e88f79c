# An account that kept giving orders could not submit a batch

**Found by** reading the SDK.

**How it showed.** In simulated time, on a slow line, a submission ended after a minute with "3 answered, and no majority agrees".

**Cause.** The look before a signature demanded a majority for one exact nonce, and the coordinators answered at different moments.

**Fix.** `agreed_count`: each coordinator's first answer is a candidate, and each votes for the greatest that it has reached. The least of a majority's answers would let one liar make every batch expire, and the greatest would let a signature outlive its terms.

**Cost.** None for a quiet account. A busy one takes a second round.

**Test.** `an_account_that_never_stops_giving_orders_gets_its_batch_in`.
