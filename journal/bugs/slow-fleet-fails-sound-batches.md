# A job that takes far longer than declared is shown as failing, though it is sound

**How it showed.** In `coppice sim`, with honest provers that all take 30 times the declared work, and a window of two hours. The first batch was
shown as failing, and its operator abandoned it. One such job in an ordinary fleet fared the same. At 50 times, a run with several batches seemed never to end.

**Cause.** [A job's leases stop growing](leases-grew-without-limit.md) at 16 times its time to due. From then on a report of running out of time
counted towards a verdict, and every prover made one.

The run did not end because the simulated operator sent each abandoned batch again, and an abandon counts as progress. Only the handling fees, at last, used up its money.

**Fix.** A report of running out of a lease that was shorter than the window is only a *plea*, and no verdict rests on one.

- If most of a panel's answers are pleas, it is drawn afresh, and its members get *overtime*: leases 64 times as long, up to the window.
- Fewer pleas count as silence, so a minority cannot put a verdict off with them.
  They are still remembered. At first they were forgotten, and stake counted too, so rich liars could keep overtime from a job for ever.
- Only members get overtime, and nobody can choose to be drawn. So stallers cannot park a job that ordinary leases suffice for.
- Overtime holds at most a quarter of the fleet, or about half while no other rollup is active. One slot is always allowed.
  So endless jobs do not give their operator the fleet.

The simulated operator replaces a failing batch once, and then leaves it open.

Letting ordinary leases grow to the window would have been simpler. But free reports make them grow, and 18 stallers could then hold any job until its deadline.

**Cost.** A rule of the market, and stored fields of panels, leases and the scheduler. An endless job is reported later: with a window of ten minutes, after
20 minutes or more on 8 provers, 50 if they also serve another rollup, and 70 on 100. Under `duplicate` and `timeout` it takes 1 to 8 hours, and longer with stallers. It cannot be told from a slow one in less than a window. Its operator can abandon it sooner.
A slow job gets its overtime only once a whole panel has pleaded, which for a 10 s leaf takes 9 to 23 minutes. So it may be late in a short window.
In a fleet of one slot, overtime keeps other rollups waiting.

**What the first fix got wrong.**

- Half of 16 answers were enough, which a third of the provers often have by chance. They then sat on their overtime, and an unprovable job was reported a window late or more.
  Now the pleas need a lead of 16 in the order of the draw, unless every prover has been asked. `no_lucky_draw_wins_overtime_for_a_minority`
- Pleas that were under half of the answers counted as silence for ever. With a few stallers beside them, a job got neither overtime nor a verdict.
  Now such a panel grants overtime when its patience runs out. `stallers_do_not_hide_a_job_that_the_others_give_back_for_different_reasons`
- In an idle fleet one endless job got three quarters of the slots for hours, and a newcomer that needed under half was late.
  Now it gets about half. `endless_jobs_that_had_the_fleet_to_themselves_make_no_newcomer_late`

**What it left open.** Stallers could hold all the slots for overtime, an endless job could hold more than its share, and without races a panel's members took their windows in turn:
8 hours under `timeout` and 5 under `duplicate`, or 22 and 11 beside 30 stallers. [A later entry](overtime-by-share.md) has those.

**Limits beside it.** A job that needs more than 16 times its time to due, and more than a whole window too, is shown as failing. Nothing else could ever show an endless one.

If one fast prover joins a slow fleet, the batch becomes final, and slow provers that ran out of time are slashed.
[Running out of time is free only if the winner is slow too](../../docs/guarantees.md#to-provers), since a staller sends the same report at the same moment.
`slow_provers_that_run_out_of_time_are_slashed_if_a_fast_one_then_proves_the_job` shows it.
The winner need only be in time by its own known pace. So this also happens in a fleet that is 16 to 25 times slow throughout: one prover ran out of its
192 s, and was slashed since another took 166 s. No overtime was involved.

**Test.** `a_fleet_that_is_thirty_times_slower_than_declared_has_no_sound_batch_abandoned`, `nor_has_one_that_is_slower_still_while_the_window_has_room`,
`a_daemon_proves_a_job_that_takes_a_hundred_times_its_work`, `a_run_ends_though_its_jobs_need_longer_than_their_window`, and those of `crates/market/tests/market/overtime.rs`.
