# A staller could keep a free give-back in reserve

**How it showed.** Found by reading, and then shown by the test. A prover sent an early give-back, signed by its hot key, just behind an order that
revoked the key. It sat on the job, authorized the key again before the expiry, and lost nothing.

**Cause.** A give-back [counts from when a majority had it](censored-give-back.md). The coordinators had this one early, and kept
quiet about it only for as long as its key was revoked. Then they named it, with that early time.

**Fix.** The market records when an account's hot key last changed. A coordinator vouches for a give-back only if its key has been able to work ever
since it came, and the market asks the same before it calls one early. If the prover sends one again, it counts from when it reaches the log.

At first each node marked such requests in memory as it applied the revocation. A restart lost the mark, and revived the give-back.
A delivery is never made void, so one that is sent again under a key that was authorized again is paid.

**Cost.** A stored form of the market.

**Test.** `a_give_back_that_is_parked_behind_a_revoked_key_makes_no_stall_free`, `a_restart_does_not_revive_a_give_back_that_was_parked_behind_a_revoked_key`,
`a_delivery_is_paid_though_its_key_was_revoked_and_authorized_again`
