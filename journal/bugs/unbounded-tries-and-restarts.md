# A retry with no end, restarts with no bound, and two give-ups that came too soon

**How it showed.** Backends that played a graphics card, under real daemons:

1. A job hung and was given back. Its retry hung too, and held the slot for 299 s on a backend that was sound again. The bond was lost.
2. Two leaked backends ran out of memory on a rollup's first leaves. The batch was shown as failing after 4 s, and both declined the rollup for an hour.
3. After SIGTERM a daemon exited with 0, while it owed leases that waited for a slot or were just given back. They were slashed.
4. An operator resubmitted a bad batch every 12 s. The backend was restarted every 15 s, and another rollup's batches of 2.8 s took up to 91 s.

**Cause and fix.** Each was an exception to a rule.

| the exception | the rule now |
|---|---|
| A retry had no time limit | Every try has one. A retry's is the lease's length, doubled after each overrun, so that a slow job still ends |
| A job larger than any proved went back at its first failure | It must have failed alone on a new process |
| A stop waited only for debts that it had not yet asked about | Each debt gets one try after the stop. Trying until the last moment would hold up the owner of a broken card, who stops the daemon to mend it |
| A job's second failure overrode the pause between restarts, once for each batch | It may only take a restart that was due and was called off. Otherwise the self-test stands in, which replaces a process only if it fails |

**Cost.** A slow job loses the progress of each retry that is stopped. A stop takes longer by one try for each debt, or until the last moment if the backend is down.
A machine that really is too small now usually misses the free give-back, which lasts about a quarter of a job. Keeping that give-back, and only not counting it, was the other option.
It risks no bond, but the report is still a vote, so the sound batch would still be shown as failing.
A leak that passes the self-test, while restarts are paused, is taken for the job's fault.

**Test.** `a_retry_that_hangs_is_stopped_and_made_again`, `a_job_larger_than_any_proved_gets_a_new_process_before_it_is_given_back`,
`a_daemon_that_is_stopped_tries_a_job_that_it_has_given_back_once_more`, `restarts_come_ever_more_seldom_however_many_batches_fail`.

**Afterwards.** `a_job_that_fails_again_and_again_costs_a_prover_one_self_test_at_most` failed once in CI. By its log, an abandon cancelled a retry just as that job crashed the backend.
A crash with only a cancelled job open counted as the backend's own, and cost a second self-test. Any job that is open now accounts for a crash: `a_crash_is_its_job_s_though_that_has_just_been_cancelled`.
