# Jobs started on machines that could not finish in time

**How it showed.** With a few fast machines among many slow ones, up to 37 of 90 batches were late:
`scenarios/late/gpus-and-cpus-*.toml`.

**Cause.** Placement did not look at the deadline. A job took a slow machine whenever the fast ones seemed busy, and so
did a trial. One job took four fast copies before the next got one. The pace of a rescue was taken from the idle
machines, which are the slow ones just when it matters, so last calls came after the deadline. And a new machine that
turned out to be slow kept its job until the last call, when hundreds of such jobs wanted a rescue at once.

**Fix.** *Slow* is now measured against the machines that have most of the fleet's capacity, busy or idle
(`Fleet::main_score`), and a rescue is expected to be that fast. No job counts on a slow machine unless there is time
for it to fail and for a fresh start (`Forecast::is_too_slow`). It waits for a faster one if any will come free, even
one that has failed it before. If it is on such a machine already, it gets a fast copy at once, or as soon as fast machines are back. No trial is made that the
deadline cannot afford, and every job gets one fast copy before any gets a second.
The other half of the cure is that [fast machines no longer stay idle](fast-machines-stayed-idle.md).

**Cost.** Slow machines get less work from tight windows.

**Test.** `sim::tests::late::gpus_and_cpus_*`. Four of them run on 21 seeds.
`jobs_on_slow_machines_are_rescued_when_the_fast_ones_are_back`,
`a_job_at_risk_goes_back_to_a_fast_machine_that_has_failed_it`.
