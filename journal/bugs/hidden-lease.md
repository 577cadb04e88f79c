# One coordinator hid a lease from a restarted daemon, which was slashed

**How it showed.** `gateway.py hide`.

**Cause.** The first welcome was believed, and later looks were only for leases that the daemon already knew.

**Fix.** Within a second of its first welcome the daemon asks two coordinators for its leases, and takes up those that
it does not know, if a third does not outvote them.

**Cost.** One more connection for each start.

**Test.** `a_lease_that_is_hidden_from_a_restarted_daemon`
