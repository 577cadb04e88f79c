# A flood of long jobs had most of its work done twice

**How it showed.** `long-job-flood` caused 78% extra work, and `huge-leaves` 26%.

**Cause.** A batch's longest leaves are raced from the start. The budget only puts targets off, by a share of the path without
those leaves, and it learns of waste only when a race ends. So nothing bounded their races.

**Fix.** Each rollup has an allowance of 15% of the work that it pays for. A copy is charged when it is offered, and gets back
what it did not use. Beyond the allowance a job is raced only if somebody has let it down, or to save a deadline that can
still be saved. The two attacks now cause about 7%.

Counting leaves that have been let down against the allowance too took `hard-jobs` from 66% extra work to 35%, but
`gang-sandbags-and-drags` from about 330 s to 450 s of its 600. An overdue leaf is a hard job or a stall, and only its winner
tells which. Deadlines come first, so those stay exempt. Hard jobs have [a rule of their own](hard-jobs-were-raced-many-times.md).

**Cost.** A hurried batch of a few very long leaves is slower when one of them stalls. Each rollup and attempt stores one more number.

**Test.** `a_flood_of_long_jobs_causes_little_extra_work`, `huge_leaves_make_nobody_else_late_and_cost_more`.
