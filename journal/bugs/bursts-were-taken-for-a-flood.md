# A newcomer that sent two batches at once was starved for good

**How it showed.** Beside three large rollups, four newcomers each sent three quarters of an equal share, in bursts of two, with a backlog
limit of three. Of their batches 12 were late and 45 were refused.

**Cause.** The second batch of a burst finds the first ahead of it, so the rollup counted as one that sends faster than an equal share.
It was then served slowly, which kept its backlog full. And a rollup that sends too fast is taken to go on while its backlog is full.

**Fix.** Batches that come within one critical path of the first are one burst. Only work from before that counts as being ahead.

**Cost.** A flood counts as one a critical path later. Each share stores one more number.

**Test.** `a_newcomer_whose_bursts_fill_a_small_backlog_is_not_taken_for_a_flood`.
