# A job that every daemon passed on was never proved, and never reported

**How it showed.** Daemons that were too slow for a job's lease, or could not fetch its inputs in time, let each offer
lapse. The job was offered on the same terms for ever, and its operator was told nothing.

**Cause.** A lapse says nothing of the job: it neither lengthens the next lease nor counts on a panel. And the scheduler
ignored a report of too little time that came after the lapse.

**Fix.** The daemon also gives the unclaimed offer back as out of time, if the job's declared work or its download is the
reason. For the work it waits for the lapse, so that a slow machine does not run through every waiting job at once. A guess
from a rollup's earlier jobs is not reported, or one endless job would have the next sound one shown as failing. The daemon
forgets such a guess after eight passes, and tries. The scheduler counts the report on the job, and needs no live attempt.

[A bond that is over every daemon's limit](bond-above-every-limit.md) is reported in the same way.

**Cost.** One more command for each such pass.

**Test.** `a_job_that_every_daemon_passes_on_for_lack_of_time_is_reported`,
`a_job_that_all_pass_on_for_lack_of_time_gets_longer_leases_or_is_failing`.
