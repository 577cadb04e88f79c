# One coordinator could drag a download out to eleven times its length

**How it showed.** A download of 15 s took 171 s, which is longer than its lease. The coordinator sent ever more slowly.

**Cause.** Of two copies, the one that would end later withdraws. A copy that sends a fixed part of its rest in each second always
seems about to end, so it won every race.

**Fix.** A copy does not withdraw for one that is over four times slower.

**Cost.** Two copies may go on side by side, and the slower takes at most a fifth of the line.

**Still open.** The same download takes under 60 s now, but more than the two downloads and a half for which a daemon keeps time.
So this can still cost the bond of a job whose inputs need over about a quarter of its lease.

**Test.** `a_coordinator_cannot_hold_a_download_up_by_sending_ever_more_slowly`. Expected to fail:
`a_coordinator_cannot_make_a_download_outlast_the_margin_of_its_forecast`
