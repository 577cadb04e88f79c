# A daemon that was leaving made its successor exit too

**How it showed.** The new daemon of a machine started while the old one said farewell. Both ended.

**Cause.** The daemon looked at who held the name, and the SDK then read a fresh serial and signed. So the farewell
took the name back.

**Fix.** Each announcement has the serial from the same read as the holder, as in compare-and-swap. After a clash the
daemon looks again. Only the holder says farewell.

**Cost.** A daemon that is stopped before it has announced itself says no farewell for its predecessor, so one offer
may lapse.

**Test.** `a_daemon_that_is_leaving_does_not_take_its_name_back_from_its_successor`
