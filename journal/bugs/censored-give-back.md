# A give-back that a leader kept out of the log cost the bond

**How it showed.** Two of three coordinators had a give-back before the expiry, the leader dropped it, and the prover was slashed for a job
that nobody proved. An early give-back that was only delayed was charged as a late one.

**Cause.** Coordinators [named](slashes-put-off.md) only deliveries, and the market dated a give-back by its place in the log.

**Fix.** A gateway passes each give-back of a claimed lease on to the others (`receipts/journal.rs`). Each names it, with the time at which
it came, and proposes it again until it is logged. The market takes it after the expiry if a majority has named it, and prices it by
when a majority had it. One that a minority had, and that cannot be ruled out when the slash is due, is taken as a late one. Otherwise
a staller could be excused by a give-back at the last moment, while a coordinator is down.

Once the give-back has applied, its names are left alone. At first a coordinator went on renewing them in every checkup, which the market ignored.

**Cost.** One new message between peers for each give-back. A name has a time, which changes the log's format and the snapshot's.

**Test.** `a_give_back_that_is_kept_out_of_the_log_until_expiry_costs_no_bond`,
`an_early_give_back_that_one_gateway_had_is_free_however_long_it_is_kept_out`,
`a_give_back_that_reaches_the_log_after_the_expiry_counts_from_when_a_majority_had_it`,
`a_give_back_that_a_minority_had_in_time_counts_only_if_it_cannot_be_ruled_out`, `a_receipt_needs_no_more_care_once_its_lease_has_been_given_back`
