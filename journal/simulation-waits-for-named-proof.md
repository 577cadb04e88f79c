# The simulation gave up on a lease that the market was right to keep open

**How it showed.** Seed 87 broke `progress`. A prover delivered a valid proof in time, while the disks were short, and vanished.
The proof never reached the log, so the lease stayed open, and its owner could not withdraw the bond.

**Cause.** Such a lease used to be slashed. Now it waits for its proof for 60 slash delays, and is then excused. In that seed this
is 300 s, which was also all the time that the check gave the clients to finish.

**Fix.** The check was wrong: a shorter wait would take pay from provers that were only cut off. The clients still have 300 s.
They get a minute more only from a moment at which an expired lease is waiting though every member has cleared its expiry, and only
within the market's own bound. That is at most 390 s, and nothing more with the shorter of the two slash delays.

**Test.** Seed 87 ended one second past the old limit with this change. Later changes have moved its timing, so it no longer meets the case.
