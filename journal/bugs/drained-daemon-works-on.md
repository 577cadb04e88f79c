# A drained daemon went back to work

**Found by** an independent model, testing the clients.

**How it showed.** `prover drain --wait` said that the machine could be switched off. Its daemon claimed the next job, and was slashed when it was. It had either begun while its URL was down, or reached only two of five coordinators at the drain.

**Cause.** The daemon did not know that it was drained. It stopped as if a rival had its name, and the command line then asked a majority why, and took no answer for a rival.
And a run on the last known network took any end but a signal's for a reason to follow the URLs.

**Fix.** The two views that stop a daemon also say why, and must agree on it. A drain is then no error, and ends the process on any network.

**The same kind,** from reading. A daemon that crashed while the drain waited was started again by its unit, and announced itself. The command still called it drained at its first idle moment. It now drains it again.

**What remains.** A drain is not seen by a daemon that has yet to hear the answer to its own first announcement. With `--wait` it is drained again only if the command is still waiting.

**Tests.** `a_daemon_that_began_while_its_url_was_down_stays_drained`, `a_daemon_that_reaches_only_a_minority_knows_a_drain_from_a_rival_for_its_name` and `a_daemon_that_is_restarted_while_a_drain_waits_for_its_job_is_drained_again`. The script was `drained_daemon_works_on`.
