# Jobs far harder than declared were each started a dozen times

**How it showed.** A rollup made one leaf in four six times harder than it declared. That caused 66% extra work in the whole
fleet, which nobody paid for.

**Cause.** A hard job goes overdue on every machine, and each overdue lease called for more copies. All of those were too short to finish,
since a lease grows only after one has expired.

**Fix.** Once a rollup has used its allowance for races, a job with two such overruns gets one long lease, from a prover drawn by
head, and no copy while that runs. The extra work is now 11%.

A gang that stalls looks the same at first, and waiting for it costs time: with no guard, `gang-sandbags-and-drags` took up to 609 s
of its 600. So the rule holds only in the first 40% of a window, and only while the fleet seems sound. A gang lets every rollup down,
and hard jobs only their own. A rollup that is alone is judged by how long the winners of such jobs took.

**What has no fix.** Until one copy is done, a hard job cannot be told from a stall. So its first copies are lost, and so are those that
protect a deadline.

**Cost.** Beside such a gang the slowest batch takes as long as before in the median of 40 to 60 seeds, and 470 s for 413 s in the worst.
A staller that gets a long lease is slashed later. Each rollup stores four more numbers, and each attempt a flag.

**Test.** `jobs_that_are_far_harder_than_declared_cause_little_extra_work`,
`far_harder_jobs_are_not_proved_many_times_over_when_their_rollup_is_alone`.
