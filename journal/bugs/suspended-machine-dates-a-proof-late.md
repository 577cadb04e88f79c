# A coordinator whose machine was suspended could call a punctual proof late

**How it showed.** By reading. A node has a proof in time, and its machine is suspended before the proof is in the log. It wakes, catches up, and takes
the proof for a late one. If the prover needed its word, the lease is slashed.

**Cause.** A node [dates anew](late-proof-excused-after-restarts.md) what came while it was behind, by the request's age on its monotonic clock.
That clock stands still in a suspended machine, so the request seemed to have come just now.

**Fix.** When a request comes, the node notes how far behind it can be: the time since it signed its last reading that has come back. No date is moved further than that.

**Cost.** A late proof that reaches a machine just as it wakes may be named. One name saves no bond by itself.

**Test.** `a_request_is_not_dated_late_because_the_machine_was_suspended_after_it_came`
