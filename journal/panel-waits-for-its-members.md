# A panel waits for every member that has not had the job

**The problem.** With no fault at all, a sound batch was shown as failing 38 s into a window of ten minutes: two small machines ran out of memory while the large one
was busy. And when both daemons of a fleet restarted just after their claims, they gave the job back untried, which counted as two reports. Both were seen on real processes of 0.3.0.

Each earlier fix had added a condition on who may be outvoted: by heads, by stake until a patience ran out, and never in a search, which only objections could start.

**The rule.** Before its deadline no batch is failing while a drawn prover has not had the job. The comparison of stakes went, with each seat's stake, and so did the count of grounds for a search.

| corner | now |
|---|---|
| A member is busy or away | It blocks the verdict, and is asked again. That buys it no time beyond the deadline |
| Most machines are too small, or broken | One such report, on any kind of job, has every prover asked |
| A farm's small machine spoke for its large one | Each willing machine must have had the job |
| A backend is restarting, so its machine announces no system | It counted as unwilling. It is silent for ten minutes, as a stopped machine is |
| The few large machines plead for time | They get the time that is left until the deadline |
| A daemon of 0.3.0 gives back what it has not tried | It names no cause, and does so only while it stops or after a restart. The market sees both in the machine's announcements, and counts no report |

## What it costs

Seconds from the seal until the operator abandons a batch with one leaf that runs out of memory everywhere, after 5 s. `coppice sim`, seed 1, a window of 600 s.

| idle provers | stallers | 0.3.0 | now |
|--:|--:|--:|--:|
| 12 | 0 | 23 | 23 |
| 100 | 0 | 37 | 62 |
| 600 | 0 | 42 | 208 |
| 12 | 1 | 46 | 353 |
| 17 | 1 | 31 | 399 |
| 480 | 120 | 246 | 600 |

A job has room for 18 leases, so 600 attempts of 5 s take 167 s at least. The batch is listed as at risk from about the time at which 0.3.0 called it failing.
A report of invalid inputs starts no search, so false batches are found as soon as before, unless a member is silent.

## What was tried

- **Every member must report, until the deadline.** It is the shortest rule. But one staller then hides every bad job for the whole window, which the simulator's tests of small fleets forbid.
  So a member that has let a lease expire has had the job. It still blocks for the first half of the window, since a paused machine looks the same.
- **Let the deadline end only the blocking.** A search that 120 stallers had slowed then gave its verdict after 723 s, since members were still waiting for room. To count those as silent still left up to 665 s. At the deadline the vote of the members that were drawn first now decides.
- **No waiting in a late batch.** Small machines would outvote a large one at once after any outage. A panel that is drawn late keeps the old patience.
  It does not once members have had whole windows: that put an endless job on four provers beyond three windows.
- **A new cause for an untried job.** Daemons of 0.3.0 would not send it. Nor can the market skip reports from a machine that has withdrawn the system: a backend that has really failed is withdrawn too, for its test.

**A wrong guess.** A member whose plea came before its draw seemed to be in line for the job. It had left the queue, so once overtime dropped its plea, it blocked the verdict and was never asked.

## What cannot be prevented

In each pair the log is the same, so any rule gives both the same answer.

1. The only prover that can prove the job stays busy or away until the deadline; or nobody can, and a staller stays busy. A rule that waits for the first never reports the second.
2. That prover claims the job and says nothing, each time; or a staller does.
3. A job needs longer than any lease that it has had; or it is endless.
4. Every prover that was asked lies; or every one tells the truth. Asking all would turn "under 1 in 1,000" into "all lie", but every false batch would then run on the whole fleet.
   Before the deadline, one honest member is enough to stop them.

The mark is cleared when the job is proved, and only the operator abandons.

**Tests.** `crates/market/tests/market/untried.rs`.
