# Crashes that had nothing to do with its jobs barred a sound daemon

**Found by** an independent model, testing [the saved failures](restart-forgets-failures.md).

**How it showed.** After two reboots under a lease, with eight jobs won between them, a daemon declined a whole proof system. So did one that died twice under the same two leases.

**Cause.** A win said nothing against a larger job's strike. The time between two crashes counted as time of failing. A resumed lease was taken to begin when it was resumed, so one outage looked like two.

**Fix.** One function says whether two strikes may be one flaw. A strike keeps the most work proved since, and a lease begins once, before the run that first takes it up.
A bar for running out of time grows only from the second strike. To let any win clear a crash would never bar large jobs that kill a daemon which wins small ones.

**Cost.** Jobs that do kill the daemon, or never finish, take one or two more rounds of bonds before a long bar. Two accidents with no such win between them still bar for 2 minutes.

**Test.** `two_crashes_bar_nothing_if_such_a_job_was_proved_between_them`, `leases_that_were_held_together_are_one_failure_however_often_they_are_resumed`,
`large_jobs_that_always_end_the_run_are_barred_briefly_and_then_for_long`.
