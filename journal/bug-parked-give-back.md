# A staller could keep a free give-back in reserve

**How it showed.** Found by reading, and then shown by the test. A prover sent an early give-back, signed by its hot key, just behind an order that
revoked the key. It sat on the job, authorized the key again before the expiry, and lost nothing.

**Cause.** A give-back [counts from when a majority had it](bug-censored-give-back.md). The coordinators had this one early, and kept
quiet about it only for as long as its key was revoked. Then they named it, with that early time.

**Fix.** A revocation marks each request that the key has signed, as it is applied (`replica/holdings/punctual.rs`). A coordinator never
vouches for those again. If the prover sends one again, it counts from when it reaches the log.

**Cost.** None.

**Test.** `a_give_back_that_is_parked_behind_a_revoked_key_makes_no_stall_free`
