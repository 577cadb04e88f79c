# A censoring leader has a daemon slashed whose last report came just after the expiry

**Open.**

**How it showed.** A hostile seed of the simulation broke `the_honest_keep_their_stake`. A stock daemon's job was harder than declared.
Its coordinator lost its link to the leader, and the daemon took 2 s to reach another, against a margin of 1.4 s. So its out-of-time
report left just after the expiry. That is inside the grace, and two timely reports on the same job were free. But the leader kept
this one out of the log for 6 s, and the bond was slashed.

**Cause.** The market takes an out-of-time report for `slash_delay` after the expiry. But a node names only what it had *before* the
expiry (`Holding::witness`), so nothing holds the slash for a report that came in the grace.

**Fix.** None yet. Hedging the daemon's question sooner would not do: its urgent delivery took just as long. A sketch: for an
out-of-time report, let the moment that counts as in time be the end of the grace, in `Market::awaits`, in the names and in
`takes_give_back`. A slash must then wait until a majority has cleared that later moment, which makes every slash a round later.

**Test.** `a_report_in_the_grace_that_is_kept_out_of_the_log_costs_no_bond`, which is expected to fail.
`a_report_in_the_grace_costs_no_bond` is its control.
