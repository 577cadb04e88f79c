# One answer makes the ledger's stream skip entries for good

**How it showed.** By reading, and then by a test: a page with a gap, or with a false `next`, moved `follow_ledger` past
entries that it never gave.

**Cause.** It checked only that a page did not start too early.

**Fix.** It ignores `next`, and the whole ledger's serials must be dense. One account's are not, so there the stream
only says how far to read, and the entries come from a majority.

**Cost.** Following one account takes a read from a majority for each piece of news, and after a failure it searches
again from its last entry.

**Test.** `a_stream_of_the_ledger_skips_nothing_on_one_coordinator_s_word`.
