# After the clocks were a year ahead, the ledger's dates stood still for a year

**How it showed.** It was found by reading. Every entry, slash and era after the correction had the same date, a year ahead.

**Cause.** Each was dated by the latest that the market's time has ever been, because auditors rely on dates that never go back.

**Fix.** Slashes and eras need less than that: only that a slash's date lies in its era, and that eras are in order. So a slash is dated by the market's
time, unless its era has a later date. An era is too, unless an earlier era or slash has a later one. That happens only if a slash or a change of
members fell within the error.

Wherever a date is still ahead of the market's time, the true one is beside it: `corrected_time` in an entry or a slash, and
`corrected_since` in an era. The command line and the explorer show that one.

**What has no fix.** An entry's `time` itself. Coordinators that all start with clocks a year ahead write the same log as ones that were off for a year.
In the second case an entry must be dated a year on, since no entry is dated before it happened. So in the first it is too. An entry that has been read
never changes, and no later one may have an earlier date, so the next cannot have its true date in that field. The same holds for a slash
after an era that was dated so, whose date must name its era. Distrusting long steps for a while would only move the wrong dates to the true outage.

**Cost.** One optional field in an entry, a slash and an era, in the API and on disk. A slash's date can be earlier than that of the slash before it.

**Test.** `once_clocks_that_were_a_year_ahead_are_corrected_a_slash_has_its_true_date`,
`once_clocks_that_were_a_year_ahead_are_corrected_an_era_has_its_true_date`,
`once_clocks_that_were_a_year_ahead_are_corrected_each_entry_says_when_it_was_made`,
`after_an_era_that_wrong_clocks_dated_slashes_and_eras_stay_in_order_and_say_when_they_were_made`. The limit is shown by
`once_clocks_that_were_a_year_ahead_are_corrected_an_entry_s_time_stands_still`.
