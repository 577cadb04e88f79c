# One moment of missing inputs excused a job's stallers for good

**Problem.** Once a majority had reported a job's inputs as missing, no lease of that job was ever slashed for its time. After one pause of the workers, stallers could hold the job in turn for nothing.

**Cause.** The market kept when the reports began, and not when they ended. Members also stopped reporting once the batch was failing, so silence meant nothing.

| option | verdict |
|---|---|
| Excuse a lease only if the inputs are missing at its expiry | Not built. An honest prover that got its inputs a second before the expiry would be slashed |
| Lengthen the lease by the outage | Not built. Reports come every 5 s, so the market cannot measure a short outage, and a daemon gives up at the expiry that it was told |
| **Excuse the leases that the outage may have touched** | Chosen. Those are the open ones, and those that are claimed while the last report of a majority counts, which is 15 s. Members report for as long as the job has a lease |

**A test was replaced.** The test of the known issue demanded a slash of the very lease during which the inputs were missing. `only_a_majority_that_lacks_the_inputs_at_one_time_saves_a_bond`
plays the same commands and demands the excuse, rightly: the market cannot tell that staller from a prover that waited for its inputs. The new test stalls the job's next lease.

**Tests.** `a_staller_is_slashed_though_its_inputs_were_missing_for_a_moment_before_its_claim`, `inputs_that_stay_lost_excuse_a_lease_long_after_the_batch_is_failing`
