# A stranger's call for an empty page of rollups held the market for all of them

**How it showed.** By reading, and then in the market's tests. `ListRollups` after the last name cost its caller one short
call, but described every rollup under the market's lock. `ListBatchesAtRisk` walked over them too.

**Cause.** A page was found by filtering from the first name.

**Fix.** A page starts at its own place in the map (`Rollups::after`).

**Cost.** None.

**Test.** `a_page_of_rollups_takes_no_time_for_the_pages_before_it`.
