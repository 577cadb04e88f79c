# After a false "won", a daemon took no notice of the slash that followed

**How it showed.** `lying_gateway::a_swallowed_proof` timed out now and then in a process that was being paused. The
failure was not caught with logs, so this cause is by reading.

**Cause.** The test raced a lease of 23 s. If the lease expired, the daemon ignored the slash, since it had been told
of an ending already. So it did not top its stake up, and got no more offers.

**Fix.** A slash is taken in even after another ending. The daemon looks into an ending within 7 s however long the
lease, so the tests on real nodes now have leases that cannot run out. The same lies are told to a whole daemon on a
paused clock, under the default rules.

**Cost.** A daemon whose jobs are far shorter than their leases looks more often, though no more often than with
leases of 20 s.

**Test.** `a_slash_is_told_once_even_after_a_false_ending`,
`an_ending_is_looked_into_while_two_thirds_of_its_lease_are_left`,
`a_swallowed_proof_is_seen_through_within_a_usual_lease` and the five beside it
