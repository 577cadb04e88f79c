# Stake that was unbonded just after an outage could leave early

**How it showed.** With a delay of 5 s, stake was withdrawn after 4.4 s.

**Cause.** The order was applied while the lease clock still stood where the pause had left it. The clock then
caught up by a whole step, which counted towards the delay.

**Fix.** A gateway holds an unbonding back until a majority's readings from after its arrival have been applied.
A gateway that skips this gains its client a second or two, just after an outage. No stake leaves under a lease in any case.

**Cost.** An unbonding is answered about 0.4 s later.

**Test.** `stake_that_is_unbonded_as_a_pause_ends_waits_its_whole_delay`
