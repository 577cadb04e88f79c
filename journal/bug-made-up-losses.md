# One coordinator idled a daemon for good, by making losses up

**How it showed.** A gateway told a daemon that had a `max_at_risk` of a slash that never was. The daemon passed on
every job from then on, and so could never earn the loss back.

**Cause.** The count of losses came from welcomes and notices, each on one coordinator's word, and was never checked.

**Fix.** The daemon asks a majority for the count when it starts, and whenever losses make it pass on a job. If the
count differs, it takes the majority's and changes its gateway.

**Cost.** A daemon with a limit makes a call to a majority at its start, and one for each such pass. Between two of
these it still takes its gateway's word, so a gateway that hides a slash can let it pass its limit:
`a_gateway_that_hides_slashes_does_not_let_a_daemon_pass_its_limit` is expected to fail.

**Test.** `made_up_losses_do_not_idle_a_daemon_for_good`
