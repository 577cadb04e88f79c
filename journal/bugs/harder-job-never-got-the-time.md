# A job that was harder than declared was given back for ever

**How it showed.** A leaf that took four times its declared work was never proved by daemons that gave it back before
expiry.

**Cause.** Only an expiry made the next lease longer.

**Fix.** A give-back for lack of time does too. It counts towards a panel only once leases can grow no more, so such a
job is not shown as failing while more time may help. The room for other rollups reckons with the longer leases.

**Cost.** A job that never ends is shown as failing later, and holds its slots for longer first. The stored forms of
leases and jobs have changed.

**Test.** `a_job_that_runs_out_of_time_gets_a_longer_lease_whether_it_expires_or_is_given_back`,
`a_job_that_runs_out_of_the_longest_leases_is_failing`.
