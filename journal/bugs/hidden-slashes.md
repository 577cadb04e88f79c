# A coordinator that hid a daemon's slashes let it pass `max_at_risk`

**How it showed.** A gateway said that each slashed lease had been excused. A daemon with a limit of 1,000 lost 2,000.

**Cause.** The daemon freed a bond, and counted its losses, on its gateway's word. It asked a majority only as it started,
and when it believed its losses to be high.

**Fix.** A bond is at risk from the signing of its claim until a majority says that the lease has ended. The same answer
gives the losses, so no slash falls between the two. The gateway's word only tells the daemon when to ask. That replaces
the four ways in which the count was changed (a welcome, a notice, a restart and a correction) with one: `prudence/risk.rs`.

**Cost.** A daemon with a limit takes no job until a majority has answered it once. It asks again after every 256 jobs, and
whenever an offer would not fit otherwise. That offer's claim is one round trip later. With only a minority in reach, it
stops when its unconfirmed bonds reach the limit.

**Test.** `a_gateway_that_hides_slashes_does_not_let_a_daemon_pass_its_limit`, `an_expired_lease_is_at_risk_until_its_slash_settles`,
`a_daemon_that_is_far_from_its_limit_seldom_asks_a_majority`
