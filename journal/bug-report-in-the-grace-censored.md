# A censoring leader has a daemon slashed whose last report came just after the expiry

**How it showed.** A hostile seed of the simulation broke `the_honest_keep_their_stake`. A stock daemon's job was harder than declared.
Its coordinator lost its link to the leader, and the daemon took 2 s to reach another, against a margin of 1.4 s. So its out-of-time
report left just after the expiry. That is inside the grace, and two timely reports on the same job were free. But the leader kept
this one out of the log for 6 s, and the bond was slashed.

**Cause.** The market takes an out-of-time report for `slash_delay` after the expiry. But a node named only what it had *before* the
expiry (`Holding::witness`), so nothing held the slash for a report that came in the grace.

**Fix.** Each kind of request has its own deadline (`RequestKind::deadline`), and an out-of-time report is a kind of its own, whose
deadline is the end of the grace. Names, memos, doubts and exhibits work for it as for the others. An expired lease is slashed only when a
majority has cleared that deadline too. Proofs and other give-backs still have only until the expiry. A staller gains nothing: a report
that is named is applied, at the same price as one that was sent before the expiry.

**Cost.** The slash of an expired lease comes one round of readings later. A coordinator that stops during the grace no longer counts
towards that slash. A rule of the market has changed, and `RequestKind` has a third value, in the log and between peers.

**Test.** `a_report_in_the_grace_that_is_kept_out_of_the_log_costs_no_bond`, which failed before, and
`a_slash_waits_for_a_majority_s_word_on_the_grace_and_only_a_majority_saves_a_report_in_it`.

The later slash deals the lab's runs anew, and `hoarding_does_not_pay` then failed on its one seed (57.0 s against 53 s). Of seeds 1 to 12,
two are over that bound without the fix and two with it, and their means are 50.7 s and 50.5 s. So the test now bounds the mean of the twelve.
