# A daemon whose proof came too late was slashed, where a report would have been free

**How it showed.** A daemon missed its expiry, and finished its proof a second later. The proof was refused, and the bond was slashed
though nobody had proved the job. A daemon that *failed* at that moment [kept its bond](last-report-too-late.md).

**Cause.** The daemon dropped a lease whose proof was refused. It also took one coordinator's word for that refusal, and for the answer to a report.
So a liar could call a punctual proof late when there was no time to make it again, or swallow a report after the expiry. Both cost the bond.

**Fix.** `prover/src/session/endings.rs`. A proof that is called late is delivered again, to a majority. If they take it, it wins. If they
refuse it, the daemon reports that it ran out of time. On a thin line those copies could outlast `slash_delay`. So it also reports
once a majority says that the lease has expired and half of that time has gone. Each report on a lease is then sent to a majority too.

To ask only whether the lease has expired would be cheaper. But an expired lease can still be won, by a proof that a majority had in time or under load.

**Cost.** A late proof is uploaded to a majority. Each give-back of a lease costs a call to a majority, and waits up to 5 s for it.
If a liar calls a proof late and the others take until 5 s after the expiry to check it, the daemon gives up the reward to be sure of the bond.
A careful daemon makes no report if its proof was ready with half of the lease to spare, on the slowest line. The lease was then long enough,
and the daemon was cut off, so that report would be false evidence about the job. It loses its bond, though a report would have saved that if nobody else proved the job quickly.

The daemon may now claim its next job before it reports the give-back. `a_job_whose_proof_is_too_large_to_deliver_is_given_back` assumed the other order, and failed
once on a busy machine. It now demands that this lease's own next step is the give-back.

**Test.** `a_job_whose_proof_is_refused_as_late_is_given_back_as_out_of_time`, `a_proof_that_one_gateway_falsely_calls_late_still_wins`,
`a_late_proof_that_is_large_for_its_line_is_given_back_in_time`, `a_gateway_cannot_swallow_a_report_that_is_sent_after_the_expiry`,
`only_a_proof_that_was_ready_with_half_of_its_lease_to_spare_had_enough_time`
