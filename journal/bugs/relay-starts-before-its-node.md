# `bridge relay` ended if its Ethereum node was down as it started

**Found by** an independent model, testing the bridge's fixes.

**How it showed.** It ended with status 5. So did `bridge watch` and `rollup settle --follow`, though all three wait out any later outage.

**Cause.** Each made its first reads before the loop that tries again.

**Fix.** They serve their metrics first, with `working` at 0, and repeat their start while it gets no answer. A wrong contract, chain or wallet still ends them.

**Cost.** A mistyped host is logged, and no longer ends the command.

**Test.** `a_relay_a_watcher_and_a_settler_wait_for_a_node_that_is_down_as_they_start`.
