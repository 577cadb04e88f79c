# An outage, or another rollup's endless job, sent idle daemons to rest for minutes

**How it showed.** Sound batches were late beside an idle fleet (`outage_sidelines.py`, `endless_jobs.py`).

**Cause.** The wait for a claim or for inputs counted as proving, so an outage made jobs look too slow. And passing on
any one job rested the whole daemon, for up to 10 minutes.

**Fix.** Only the time from the inputs to the proof counts. The daemon lets the one offer lapse, and asks for more at
once. It rests only when its bonds and losses leave no room for the least job that it has seen, and for 40 s at most.
Giving the offer back would be quicker, but would count as a report that nobody can prove the job.

**Cost.** A machine that is too slow for every job lets more offers lapse.

**Test.** `passing_on_one_job_does_not_rest_a_machine_that_could_take_another`,
`a_wait_for_the_claim_does_not_count_as_proving`
