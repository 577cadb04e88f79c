# A machine that failed every merge went on claiming merges

**How we knew.** An independent model, testing backends, gave a daemon one that fails each merge too late for a free give-back. It lost a bond each time that a sound daemon proved the job.

**Cause.** Each guard knew one cause. The self-test repeats only what has been proved. The breaker rests for seconds. The limit on size counts only lack of memory.

**Fix.** `risk_policy/failures/` counts what is at stake, whatever the cause: claimed jobs that failed, until their leases end with no slash. Two bar their kind, for 2 minutes and then three times as long as it has failed.
The machine goes on with the other kinds.

A first version barred a whole proof system only on settled slashes, so that no operator could cause that. But a slash settles at its lease's expiry. With one batch from each of 26 rollups, it lost 6 bonds, as many as with no guard.
A second version counted waiting bonds too, and reported each decline as a failure. An independent model, testing it, had two rollups with one unprovable leaf each
make every daemon decline a sound third, which was then shown as failing. One's own bad batch did the same.

Now every bar rests on a job that another machine has proved. The daemon asks about that (`session/verdicts.rs`), and so need not wait for the slash.
Other waiting bonds count only for 2 minutes after such a failure. A decline is not reported, so no panel counts it as a failure.
That alone lost 7, 17 and 5 bonds on leaves, merges and roots, since a job that is given back queues behind others. So after two failures the machine also waits 25 s for a verdict, at most once an hour for each kind.

**Cost.** A declined offer lapses, which holds its job up and counts as a miss. So unprovable jobs can still hold up sound ones of their kind for those 25 s, which a very short window may not have.
Each failed job, up to 8 at once, costs two reads a second for at most a lease's length. A restart [used to forget the bars](restart-forgets-failures.md).

**Test.** `a_machine_that_fails_one_kind_of_job_soon_leaves_that_kind_to_others`, for leaves, merges and roots.
`jobs_that_nobody_proves_keep_no_daemon_from_sound_work`, `jobs_that_nobody_has_proved_cause_one_short_wait_and_no_bar`.

The demand for evidence has a price. Six daemons that shared a backend's bug for 100 s lost 40 and 44 bonds in two runs, and 17 and 16 without it.

**What cannot be had.** Jobs that nobody can prove keep a daemon from sound jobs of their kind for 25 s in an hour. Take two runs in which two claimed jobs fail. In one the
machine is broken, and in the other the jobs are. Until another machine has tried them, the daemon sees the same in both. If it claims on, it loses a bond for each job in the first.
If it waits, it idles in the second. So a rule can only choose, and this one bounds the idling to 0.7% of the time. It reaches another rollup only for jobs with more work than any that the machine has proved.
