# Claiming a job and falsely giving it back could earn more than declining it

**How it showed.** On half of seeds 1 to 12, `early-reports` earned more than `declining-near-root`. The test had 3% of slack, and one seed.

**Cause.** Both counted as one miss, so luck decided. But a report also says that the job cannot be proved, and counts towards a panel.

**Fix.** If another prover then proves the job on time, the report counts as a second miss. It still costs no stake. A job that
nobody proves, or that its winner also finds hard, adds nothing, so a poisoned batch harms no more records than before. The attack now earns about half as much.

**Cost.** A machine that claims jobs that are too large for it, and only for it, falls behind sooner. A job remembers up to eight such reports.

**Test.** `false_reports_near_the_root_earn_no_more_than_declining_on_every_seed`.
