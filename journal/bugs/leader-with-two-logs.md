# A lying leader can make a follower skip entries

**How it showed.** By accident, in a test. A follower took one entry from a leader. In the same term, that leader then said that a longer log from
earlier terms was committed. Raft tried to apply entries that the follower did not hold, and a debug build panicked. A release build has no such check.

**Cause.** A follower lowers a leader's commit point to the last entry that it has from that leader. Ids are compared by term first, so an id of an earlier term
passed, whatever its index. No honest leader has both in its log.

**Fix.** An append is refused if it names an entry that cannot be in one log with the last that its sender wrote here (`fork::check_append`).

**Cost.** None.

**Test.** `a_leader_cannot_commit_another_log_than_the_one_that_it_has_sent`
