# `CoppiceProverLosing` missed a slash from while the daemon was down

**Found by** an independent model, testing the alerts against the ledger.

**How it showed.** A daemon went down under a lease, was slashed and came back. No alert fired.

**Cause.** The counters held only the endings that this run had been told of.

**Fix.** `coppice_prover_slashed_total` and `coppice_prover_rewards_total` are the market's totals for the machine, so they rise across a restart. The alert heeds them too.

**Cost.** Two series. After more than an hour's absence there is no earlier sample to compare with.

**Test.** `a_slash_from_while_the_daemon_was_down_raises_the_alert`, with a real Prometheus.
