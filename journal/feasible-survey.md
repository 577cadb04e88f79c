# A survey of feasible scenarios, with a separate reference scheduler

**The problem.** [The first survey](survey.md) could not say whether a miss was the scheduler's fault: its windows
came from a rough formula, and some could not be met. It also drew few of the fleets and loads that hurt most, such
as GPUs beside CPUs, or short windows beside long jobs. And it linked the market, so it could judge only its own commit.

**The choice.** `testing/survey` depends on no other crate of Coppice. It draws a scenario around one of 14 themes,
asks a reference scheduler whether the scenario is feasible, and runs any `coppice` binary on it.
It was written without reading the scheduler that it judges.

| option for deciding feasibility | why not, or why |
|---|---|
| A formula for the time needed | It sets the windows, but knows nothing of unlucky draws. The reference rejects 5.5% of what it allows |
| Windows set from the reference's own results | Nearly every seed would be feasible, but the scenarios would be shaped by one scheduler's habits. Not built |
| A clairvoyant scheduler | It would accept scenarios that no real scheduler can serve. Not built |
| **A plain scheduler that has to learn** | Its run shows that a schedule exists, and can be found without hidden knowledge |

## The reference scheduler

It takes batches by earliest deadline, and a batch's jobs by longest path. A scenario is **feasible** if every
batch is final within 80% of its window, in one run with the reference's own random draws.

- It learns each machine's speed from delivered proofs. A slow machine gets a job only if the queue or the slack allows.
- It races a lease after 3 s of silence, or when the lease is late by a margin that follows the measured spread.
- Long jobs with slack leave 40% of the slots idle for rollups with short windows.
- A job holds its slot for five round trips and three transfers besides its proving. Checks queue for eight cores.
- A stalled or dragged lease holds its slot for twice its usual time, and at least 10 s. A lease that has lost runs to its end.
- Joins, leaves, absences, elections, outages and cut-off provers all apply.

It races only to meet deadlines, so its extra work of 0.4% is no target for a scheduler that also seeks the soonest
finality. It has no money and no fairness. So every prover gets ample stake, and none forges or sandbags: the first
survey drew such provers, and now only `scenarios/` and `coppice attack` do.

## Calibration

The survey was to count as hard enough if 90% of seeds are feasible, and commit 0c25fbc misses on 12% of those.
The first ranges met both: 266 of 280 feasible, and 47 with a miss (17.7%). Windows and loads were not changed afterwards.
Three faults of the survey itself were fixed:

- **The reference had no queue for checks.** Two `big-proofs` scenarios counted as feasible, and 0c25fbc had under 10% on time in them.
  With that queue, and check times limited to what eight cores can do, the theme has no miss.
- **Machines were numbered by group,** so the first batch's leaves all went to the slow group, and no fast machine was measured.
  Shuffling them took `mixed-speeds` from 17 to 24 feasible of 29. Our first guess was that second attempts went
  to unmeasured machines. They did, but to stop that left the same scenarios infeasible.
- **A raced job waited for a measured machine even when none was online,** as after a change of shifts.

```sh
cargo run --release -p coppice-survey -- 1 400 --binary PATH    # a release build of 0c25fbc
```

| theme | seeds | feasible | with a miss | extra work |
|---|---|---|---|---|
| `big-among-small` | 28 | 27 | 13 | 2.0% |
| `mixed-windows` | 29 | 27 | 4 | 2.2% |
| `backfill` | 29 | 26 | 3 | 2.5% |
| `mixed-speeds` | 29 | 24 | 16 | 8.1% |
| `fast-fleet` | 29 | 27 | 23 | 2.0% |
| `job-lengths` | 29 | 24 | 9 | 6.1% |
| `heavy-tails` | 29 | 28 | 0 | 14.6% |
| `bursts` | 29 | 29 | 0 | 2.0% |
| `shifts` | 29 | 29 | 0 | 3.6% |
| `outages` | 28 | 28 | 0 | 3.7% |
| `tiny-fleet` | 28 | 28 | 2 | 0.5% |
| `long-distance` | 28 | 27 | 0 | 3.4% |
| `big-proofs` | 28 | 28 | 0 | 3.1% |
| `plain` | 28 | 26 | 0 | 4.3% |
| **all** | 400 | **378 (94.5%)** | **70 (18.5%)** | 4.1% |

A miss is a late batch or a refusal, and all 70 have a late batch. The worst-served rollup averages 93.4% on time, and the
geometric mean of p99 is 190.4 s. No run broke a safety promise. A scenario has about 90 batches, and costs 1.2 s of CPU.
With `--new-keys`, 186 of seeds 1001 to 1200 are feasible (93%); 0c25fbc cannot read those.
Seeds from 100001 up were not run, and are kept for judging a finished scheduler.

## Three properties

`--properties` compares a feasible scenario with a variant, each as a mean over ten seeds of the simulator.
These are seeds 1 to 28 at 0c25fbc.

| variant | limit | over the limit | median | worst |
|---|---|---|---|---|
| Declared work, speeds and stakes times 20 | p99 changes by 5% | 23 of 26 | 123% | 2,099% |
| Honest provers added, 2.5 to 20 times slower than the slowest group | a hurried rollup's p99 rises by 5% | 21 of 26 | 33% | 288% |
| A tiny rollup added | no other rollup has more misses | 5 of 25 | 0 | 1.9 misses a run |

Any added rollup changes the simulator's later draws. So where a scenario has misses without the tiny rollup, a small
rise can be chance. The scenario is left out if the reference cannot serve it with the tiny rollup.

## The survey's options

The survey draws scenarios around 14 themes that were chosen to hurt, and simulates them. A scenario is *feasible* if a separate
reference scheduler finishes every batch within 80% of its window, and only those are played. `--binary PATH` judges
another build, `--new-keys` also draws `leaf_spread`, `hurry` and `machines`, and `--write DIR` saves the files.
With `--servers`, every fleet is servers of 4 to 32 slots beside provers of one. The reference leases only single jobs.

With `--conditions`, a second fleet of one to four times the size refuses the scenario's rollups. It has rollups of its own, whose jobs any machine takes.

With `--gangs`, 301 or more of 600 provers are honest, and three rollups use up to three quarters of their capacity. The rest
are up to three gangs, of any speed, slots, stake and mix of misbehaviour, which may behave well at first.

At `b326ff67`, 188 of the seeds from 300001 to 300200 are feasible. None has a late batch, and the extra work is 4.0%.

`--properties` checks rescaling, slow provers and a tiny rollup.
