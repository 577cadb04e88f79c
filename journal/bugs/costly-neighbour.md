# A flood of costly checks made another rollup late

**Found by** an independent model, testing overload on real processes.

**How it showed.** One rollup flooded a backend with proofs that took a second to check. Another, with cheap proofs and a window of 30 s, was late beside a fleet that was mostly idle.

**Cause.** Only machines were shared fairly. A backend's offers are paced by its checks, so the flood never came to hold its share of the machines, and always went first.
The other rollup's proofs then waited behind the flood's backlog, at each level of its tree.

**Fix.** While a backend's checks are booked ahead, the rollup whose leases hold the least declared checking time gets the next offer.
On a coordinator, one rollup has only enough checks in the backend's pool to keep its threads busy. The rest wait outside it, and still count as backlog.

| option | why not |
|---|---|
| The cheapest check goes first | A cheap flood would starve a costly rollup |
| A clock of checking time for each rollup | It is new state. The leases in hand say nearly the same |

**Cost.** While checks are short, a nearer deadline earns no more than an equal part of them.

**What is left.** A rollup that declares less than its checks take gets more than its part. The built-in systems' checks, whose cost the genesis file caps, are not shared so.

**Tests.** `a_flood_of_costly_checks_keeps_no_offer_from_a_rollup_with_cheap_ones`, `one_rollup_s_backlog_holds_up_no_other_and_still_counts`

## The fix let short jobs make long ones late

**Found by** an independent model, testing the fix on real processes. Beside a flood of jobs of 0.2 s, a batch with jobs of 20 s took 272 to 278 s of a window of 240 s. Before the fix it took 210 s.

**Cause.** A wrong guess, in the table above. Leases in hand say the same as a clock only if jobs are equally long.

**Fix.** Rollups are ranked by the checking time that their leases call for per second. A job counts as no longer than an eighth of the shortest waiting window,
or else a rollup that starts very long jobs would take every check for minutes. In one run the batch then took 153 s, as it does with no flood.

**Left.** A job's length is the mean of what is left of its rollup's newest batch. A rollup that overstates its work gets more than its part.

**Test.** `neither_short_jobs_nor_long_ones_take_the_other_s_checks`.

## That fix took a job's length from the wrong batch

**Found by** an independent model, testing the second fix. A flood of short jobs with one batch of long ones at the end of its queue made the other rollup late in 2 runs of 2. Release 0.2.0 was only just late, in one run. The case held in a third run, on idler cores.

**Cause.** The job time came from a rollup's newest batch, while its leases belong to the oldest. Any estimate from leases in hand needs a job's length, and a rollup has jobs of many lengths.

**Fix.** The clock that the first table rejected: start-time fair queueing of the checking time that offers book (`scarce_checks.rs`). It is one number for each active rollup. The job's length, its horizon, and the gain from overstated work are gone. The tester's case then held, in one run.

**Test.** `long_jobs_at_the_end_of_a_flood_s_queue_win_it_no_more_checks`.
