# One coordinator idled a daemon for good, by making losses up

**How it showed.** A gateway told a daemon that had a `max_at_risk` of a slash that never was. The daemon passed on
every job from then on, and so could never earn the loss back.

**Cause.** The count of losses came from welcomes and notices, each on one coordinator's word, and was never checked.

**Fix.** The count is now a majority's alone: see [hidden slashes](hidden-slashes.md), which also has the cost.

**Test.** `made_up_losses_do_not_idle_a_daemon_for_good`
