# A machine that failed every merge went on claiming merges

**How we knew.** An independent model, testing backends, gave a daemon one that fails each merge too late for a free give-back. It lost a bond each time that a sound daemon proved the job.

**Cause.** Each guard knew one cause. The self-test repeats only what has been proved. The breaker rests for seconds. The limit on size counts only lack of memory.

**Fix.** `risk_policy/failures.rs` counts what is at stake, whatever the cause: claimed jobs that failed, until their leases end with no slash. Two bar their kind, for 2 minutes and then three times as long as it has failed.
The machine goes on with the other kinds.

A first version barred a whole proof system only on settled slashes, so that no operator could cause that. But a slash settles at its lease's expiry. With one batch from each of 26 rollups, it lost 6 bonds, as many as with no guard.
Waiting bonds now count too, but only for more work than the machine has proved, and only for 2 minutes.

**Cost.** A declined offer lapses, which holds its job up and counts as a miss. A sound machine that meets two of a rollup's unprovable jobs declines their like until the bar ends or the batch is abandoned. A restart forgets the bars.

**Test.** `a_machine_that_fails_one_kind_of_job_soon_leaves_that_kind_to_others`, for leaves, merges and roots.
