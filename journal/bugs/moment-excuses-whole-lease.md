# A moment of missing inputs excused a staller's whole lease

**Found by** an independent model, reading the code. The test then reproduced it.

**How it showed.** The inputs were reported missing once, two minutes before the expiry. The prover sent nothing, and kept its bond.

**Cause.** [The excuse](missing-inputs-excused-for-good.md) asked whether an outage had touched the lease, and not whether it explains the silence.

| option | verdict |
|---|---|
| Weigh the outage's length against the lease's | Not built. The market knows by when an outage ended, but not when it began. A slow prover may need all of its lease |
| **Demand a word, if the inputs came back in time for the job** | Chosen. A daemon that lacks time gives its job back, and so did those of earlier releases |

**Fix.** A silent lease is slashed if the last report had stopped counting a time to due and a `lease_allowance` before its time was up. A give-back is excused as before.

But if it comes as long after the outage, it is a miss on the prover's record, as a stall is. It used to restore the record, so the staller lost nothing at all.

**What has no fix.** That staller keeps its bond. Let a lease last T, and an outage take its first d. An honest prover that needs T - d/2 would have delivered, and now reports lack of time at the last moment.
A staller can send the same bytes at the same moments, for any d. So a rule that slashes it slashes that prover for our fault.

| option | verdict |
|---|---|
| Slash if the winner would have fitted in the rest of the lease | Not built. It slashes that honest prover |
| Slash a give-back that comes a job's time after the outage | Built, in one line. The staller was slashed, and so was the honest prover of `they_excuse_a_prover_that_says_that_it_ran_out_of_time_whenever_they_came_back`, whose commands are the same |
| Excuse no lease whose claim says that it had the inputs | Not built. The staller chooses its claim, and an honest daemon may lose its disk |
| Excuse only the cause `out_of_time` | Not built. The staller chooses the cause |
| Lengthen the lease by the outage, and excuse nothing | Not built. Released daemons give up by the expiry that their claim was told, and a staller can pose as one |

`a_moment_of_missing_inputs_excuses_no_staller_that_gives_its_job_back` is expected to fail.

**Tests.** `it_is_a_miss_all_the_same_if_the_job_was_held_long_after_they_came_back`, `missing_inputs_excuse_no_silence_if_they_were_back_in_time_for_the_job`, and for the safe side `they_excuse_a_prover_that_says_that_it_ran_out_of_time_whenever_they_came_back`.
