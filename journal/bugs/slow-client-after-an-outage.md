# After an outage a client waits 20 s for two dead coordinators

**How it showed.** Wide seed 9004279. Five of seven members were back in service after reboots. The consents to a change took another 23 s to reach them.

**Cause.** Two mistakes in how long a call waits before it also tries elsewhere.

- A machine that came back answered an attempt that had waited for it all along. The client took that for the usual time of an answer, and
  from then on gave each dead coordinator 5 s or more, and not half a second.
- A call allows itself more time when its timer is late, since its own process must then be starved. It measured that against
  a time which moves into the past when an attempt fails. So a failure could add 5 s to each later wait.

**Fix.** A call that most coordinators have failed, other than by being busy, teaches nothing about the usual time. Lateness is measured against the timer that was set.

**Cost.** None. An outage in which no attempt fails still looks like overload, and slows the next few calls.

**Test.** `an_outage_of_most_coordinators_does_not_make_the_frozen_ones_cost_more_afterwards`,
`an_attempt_that_fails_late_does_not_make_a_client_think_that_it_is_starved`
