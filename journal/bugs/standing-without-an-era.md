# One member's malformed answer crashes a node that is leaving

**How it showed.** Found by reading, and then played in a test. Asked who the members are, a peer gave a list with no era in it.

**Cause.** A membership's methods rely on the founders' era. Chains were checked before they were trusted, but a leaver also reads the
unchecked answers, to count those who dismiss it.

**Fix.** Such an answer counts as none (`coordinator/src/membership/anchor.rs`).

**Cost.** None.

**Test.** `a_member_that_shows_no_era_at_all_stops_no_newcomer_and_no_leaver`
