# A deposit that was made was called not made

**Fixed.** Found by an independent model, testing behind a proxy that played real providers.

**How it showed.** The node's index of logs was 20 blocks behind, or it had pruned logs of over 34 hours. `wallet deposit` ended with status 3 and "This deposit was not made", though it was credited. The repeat paid again.
A node that answers pruned ranges with an error failed every deposit for an account that had an older one.

**The cause.** The deposit was looked for in all logs since the deployment, and an empty list was taken for proof that another transaction had used the nonce. `rollup settle` likewise settled a batch, and then said that none waited.

**The fix.** The outcome comes from the states around the block that used the nonce. If those are gone, it comes from the logs, read backwards along the inbox's chain of hashes, so that a gap is seen.
"Not made" needs one of the two to be whole. Otherwise the status is 5, with the `--nonce` to repeat it by. The settler reports only as far as the logs go, and waits for the rest. [The decision](../bad-providers.md) has the options.

**What it cost.** Two requests for each doubling of the chain's height, which is about 50 on Ethereum. That replaces one for each 5,000 blocks since the deployment.

Tests: `a_deposit_that_was_made_is_never_denied_whatever_the_node_has_forgotten`, `the_settler_sends_without_the_finalized_state_and_reports_only_what_logs_have_shown`.
