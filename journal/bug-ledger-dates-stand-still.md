# After the clocks were a year ahead, the ledger's dates stood still for a year

**How it showed.** It was found by reading. Every entry after the correction had the same date, a year ahead.

**Cause.** An entry's `time` is the latest that the market's time has ever been, because auditors rely on its never going back.

**Fix.** While that differs from the market's time, an entry also has a `corrected_time`. The command line and the explorer show that one.

`time` itself cannot be mended. Coordinators that all start with clocks a year ahead write the same log as ones that were off for a year.
In the second case an entry must be dated a year on, so in the first it is too, and no later one may go back. Distrusting long steps for
a while would only move the wrong dates to the true outage. A slash and an era have only that date. A slash's entry has both.

**Cost.** One optional field in an entry, in the API and in history.

**Test.** `once_clocks_that_were_a_year_ahead_are_corrected_each_entry_says_when_it_was_made`
