# A daemon that runs out of time during an election is slashed, though nobody else is quick

**How it showed.** In 5 of 320 seeds of the simulation with misdeclared work, a stock daemon that could reach a majority
throughout was slashed as a staller. Its report that it had run out of time came 0.2 to 3.3 s after the expiry.

**Cause.** The daemon reports a tenth of the lease before the expiry, which is about a second for a short one. The lease
clock leaps by more than that after an election. And it takes longer than that to get past a gateway that has gone silent.

**Fix.** The market takes that one kind of report until `slash_delay` after the expiry (`market/src/commands/give_back.rs`).
It is judged like one in time, so it is still slashed if the winner is quick. A staller could have sent it sooner, and
the job is offered again at the expiry all the same. A wider margin in the daemon would have cut up to half off each
short lease, and a daemon cannot tell a silent gateway from an outage, in which it should go on proving.

A later seed showed one more way. A new work stream lists no expired lease, so the daemon dropped the job without a word.
It now sends the report then too (`prover/src/book/mod.rs`).

And one more (20001065): while the daemon asked a silent gateway for the time, the lease expired and the job failed. That report was refused.
The daemon now follows a report that is refused as late with one that it ran out of time (`prover/src/session/mod.rs`).

**Cost.** A rule of the market.

**Test.** `a_report_of_running_out_of_time_that_an_election_held_up_counts_like_one_in_time`,
`a_job_whose_lease_expired_out_of_sight_is_still_given_back`, `a_job_that_fails_just_after_its_expiry_is_given_back_as_out_of_time`

[A proof that is refused as late](no-report-after-a-late-proof.md) is followed by that report too.

**The short delay.** The simulation's hostile seeds were given the default `slash_delay` of 10 s after these failures. They have their 3 or 5 s again.
In 300 such seeds no daemon that could reach a majority was slashed. In some hundreds more, one was (20000462, at 0fddd21). Its proof was ready at 33.92 s,
just after all five coordinators had crashed, and the lease clock passed the expiry as they came back. So it was cut off until expiry, and no delay
would have saved it. The check missed that outage, since it ended its look when the last node went down. It now goes on until a node shows the expiry,
if the lease had under 3 s left. An outage that takes more from a lease is a bug.
The check also blamed the system when a daemon that could not learn the time finished its proof after the expiry, though the winner was quick,
and so a give-back would have cost the same.
