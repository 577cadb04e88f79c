# A proof that was sent in a short outage went unpaid, though the coordinators were back in time

**How it showed.** Wide seed 9000298. Of seven members one was paused for good, and three were down for a few seconds. Proofs that were sent then reached the other three.
All six served again four seconds before those leases expired. They were never paid, and stayed open for the whole 60 slash delays.

**Cause.** A gateway sent a proof round once. The three that were down refused it at once, and it then waited 30 s for the paused one, which would have made a majority.
The daemon's copies hung in the same way at each holder. With calls running at a majority, a client waits 8 s or more before it makes another, since one of those must be sound.
So the three that came back got the proof only after the expiry. Three had it in time and three had not, and the lease [waited for the seventh](withheld-proof-in-doubt.md).

The client's part is read from its code and the seed's times: the trace does not list its calls.

**Fix.** While a group of proofs is unsettled, and somebody has yet to answer it, the gateway sends it again every half second to each peer that failed to take it (`vetting/gather.rs`).
A peer whose readings lag gets no copies, so a backlog is not made worse.

If the others come back only after the expiry, the lease must still wait for the absent member, whose word would have it paid or slashed. A daemon that keeps sending its proof can hold it open
for as long, even once that member is removed.

**Cost.** Some more calls between peers, while one fails and another is slow.

**Test.** `a_gateway_that_waits_for_a_silent_member_gives_a_proof_to_those_that_come_back`
