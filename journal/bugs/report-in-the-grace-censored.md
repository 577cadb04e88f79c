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
With faults inside the grace: `a_report_in_the_grace_outlasts_a_power_cut_a_lost_disk_and_a_change_of_members`,
`no_fault_in_the_grace_lets_a_late_proof_or_another_late_give_back_count`.

A name is first renewed 30 s after its deadline, and lasts 150 s. So with a `slash_delay` of two minutes or more, a report that is kept out of the log for 150 s
can end in an excused lease, sooner than it did. No honest prover loses by that.

The later slash deals the lab's runs anew, and `hoarding_does_not_pay` then failed on its one seed (57.0 s against 53 s). Of seeds 1 to 12,
two are over that bound without the fix and two with it, and their means are 50.7 s and 50.5 s. Of seeds 1 to 120, 30 are over it under version 4 of the rules and 27 under version 5.
So the test now holds the twelve to what they took under version 4: a mean of 50.7 s, a worst of 58.6 s, and two over 53 s. Other sets of twelve differ by more than
that leaves, so a change that deals the runs anew may fail it by luck. Then compare the 120 (`coppice attack scenarios/stragglers.toml --duration 10m --only hoarding --seed N`).
