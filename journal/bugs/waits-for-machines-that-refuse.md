# A batch waited for fast machines that refuse it

**Found by** an independent model, testing the market.

**How it showed.** A batch that needed 110 s of its 155 s took 180 s, while its own provers idled.

**Cause.** The calendar counted busy machines by their capabilities, and not by their conditions or bars.

**Fix.** `eligibility.rs` says who may take a job, and the calendar asks it of each lease that it reads. Two rules that guessed at this are gone.

**Other option.** Never to wait if any machine declines. One stranger's `--refuse` would then send a rollup's jobs to the slowest machines.

**Cost.** A step in the migration.

**Left.** Shares, room and the best pace still count the whole fleet.

**Test.** `no_job_waits_for_faster_machines_that_refuse_it`.
