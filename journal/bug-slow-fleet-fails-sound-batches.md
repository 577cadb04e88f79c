# A fleet that is far slower than declared has sound batches shown as failing

**How it showed.** In `coppice sim`, with honest provers that all take 30 times the declared work, and a window of two hours. The first batch was
shown as failing, and its operator abandoned it. No stake was lost. At 20 times the batch became final. At 50 times, a run with several batches did not end in the time that we gave it.

**Cause.** [A job's leases stop growing](bug-leases-grew-without-limit.md) at 16 times its time to due. Until something has been proved, that time rests on the declared work.
From then on a report of running out of time counts towards a panel, and every prover makes one. No proof comes that would teach the market the fleet's pace.

**Fix.** None yet. Until then, declare about the work that the fleet really needs. A fix could give a panel's members, and only them, as long as the window allows.
Stallers cannot choose to be drawn, so they could not use that to park a job. The price is that an endless job is reported later.

**A limit beside it.** If one fast prover joins that fleet, the batch becomes final, and slow provers that ran out of time are slashed.
[Running out of time is free only if the winner is slow too](../docs/guarantees.md#to-provers), since a staller sends the same report at the same moment.

**Test.** `a_fleet_that_is_thirty_times_slower_than_declared_has_no_sound_batch_abandoned`, which is expected to fail. The limit is shown by
`slow_provers_that_run_out_of_time_are_slashed_if_a_fast_one_then_proves_the_job`.
