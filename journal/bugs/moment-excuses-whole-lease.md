# A moment of missing inputs excused a staller's whole lease

**Found by** an independent model, reading the code. The test then reproduced it.

**How it showed.** The inputs were reported missing once, two minutes before the expiry. The prover sent nothing, and kept its bond.

**Cause.** [The excuse](missing-inputs-excused-for-good.md) asked whether an outage had touched the lease, and not whether it explains the silence.

| option | verdict |
|---|---|
| Weigh the outage's length against the lease's | Not built. The market knows by when an outage ended, but not when it began. A slow prover may need all of its lease |
| **Demand a word, if the inputs came back in time for the job** | Chosen. A daemon that lacks time gives its job back, and so did those of earlier releases |

**Fix.** A silent lease is slashed if the last report had stopped counting a time to due and a `lease_allowance` before its time was up. A give-back is excused as before.

**What has no fix.** A staller that gives its job back at the last moment is still excused. The log has the same commands as for a slow prover that lost its first seconds to the outage.
`a_moment_of_missing_inputs_excuses_no_staller_that_gives_its_job_back` is expected to fail.

**Tests.** `missing_inputs_excuse_no_silence_if_they_were_back_in_time_for_the_job`, and for the safe side `they_excuse_a_prover_that_says_that_it_ran_out_of_time_whenever_they_came_back`.
