# The settler and the relay stopped when Ethereum finalized nothing

**Fixed.** Found by an independent model, testing behind a proxy that played real providers.

**How it showed.** After 150 blocks without finality, on a node that keeps 128 states, the settler sent nothing. The relay did the same, also while the node's logs lagged.

**The cause.** Each step first read the finalized state and logs, which only reporting needs.

**The fix.** Both send by the latest state alone. What is finalized stays as it was last read, and is reported once the node has it.

**What it cost.** A settler that starts without the finalized state counts one batch as waiting, since it cannot know that none is.

Tests: `the_settler_sends_without_the_finalized_state_and_reports_only_what_logs_have_shown`, `the_relay_posts_without_the_finalized_state_or_logs_and_reports_once_it_has_them`.
