# A fast gang that dragged its leases made batches with short windows late

**How it showed.** Of 200 provers, 98 fast ones reported progress and never delivered. With windows of two minutes, batches were late in 20 runs
of 36. Without [the rule for hard jobs](hard-jobs-were-raced-many-times.md) none was.

**Cause.** The gang's jobs seemed hard, so they ran without copies for as long as the batch could still finish by 40% of its window.
That was reckoned at the pace of the best machines, which were the gang's. The honest ones needed 15 times as long.

**Fix.** It is reckoned at the mean pace of first proofs, and never quicker than declared.

**Cost.** In a fast fleet, hard jobs with a short window are raced sooner, which wastes more work.

**Test.** `fast_gang_drags_in_a_short_window`.
