# Slow machines hold backups, and the job keeps its place

[The scheduler's entry](scheduler.md) left two things: late batches where a few GPUs stand beside many CPUs, and a p99
that rose when slow provers were added. All figures are from the simulator. *Harm* is that rise for the worst hurried
rollup, in %. The tuning sets were 43 scenarios for harm (3 or 4 seeds each), and 280 for deadlines, with the 16 known hard ones.

## The causes

The guess had been the cold start. But harm was over 5% in 22 of 43 scenarios even without each run's first quarter.

| found in a trace | cure | effect |
|---|---|---|
| A leaf on a machine 20 times slower counted as served until its last call. | It is a backup, and the job stays in the queue. | 18 of 280 late without it, and 2 with it |
| Slow winners raised the usual pace, which made slow leases look normal. | The usual pace is anchored to the fastest third of the capacity. | seed 301045: a stretch of 2.04 became 0.94 |
| After one miss near the root, misses at leaves counted 20% and proofs 1%. With 15% stalls, 600 slots had a capacity of 80. | Two miss rates: over all leases, and over the high ones. | seed 201011: harm 111 became 30 |
| A GPU that had been away for a minute scored 70 times its pace, and idled behind the CPUs. | A streak counts up to 4. | 100663 and 200231 cured |
| A rollup's usage was averaged over 120 s from zero, so one that was 7 s old got no room. | A plain mean over its own life. | 100287 and 100539 cured |
| A rollup with half of the load, and the longest window by 1%, could borrow nothing. | An urgent rollup may take a second share. | seed 55: 7.5 late batches a run became none |
| The budget hears of a race of a 3-minute leaf only after 3 minutes. | Races of leaves stop at 18% of their work. | `long-job-flood`: 78% extra work became 13%; `huge-leaves`: 26% became 6% |

## Designs for the cold start

| design | harm, in ten scenarios with a slow start: mean, worst | cost |
|---|---|---|
| Copies only once 30% of first leases are overdue (kept) | 19, 50 | none on a fleet of like machines |
| Every first job on several machines at once (`3611ce6f`, removed in `0cd5adef`) | 16, 25 | 3 minutes of `calm`: 4.6% extra work for 0.4%, over its limit; 10 minutes of `stragglers`: a stretch of 1.30 for 1.20 |

Neither reaches 5%. With 60% slow machines and five copies, a tenth of the leaves still have no fast one, and a batch
waits for its last leaf. Progress reports cannot help: they say that a machine is alive, and not how far it is.

## Where the slow machines are needed

The survey's GPUs can always carry the load alone. Six further fleets, in which GPUs had 20 to 55% of the capacity at
80% load, showed that backups can hurt: GPUs redid the CPUs' work, and the queue grew. With GPUs 10 times faster:

| design | stretch at 35% | at 55% | extra work at 55% |
|---|--:|--:|--:|
| before backups | 1.04 | 0.82 | 3.1% |
| backups, with no limit | 0.78 | 1.21 | 5.6% |
| more backups: the queue counts twice | 0.74 | 1.59 | 13.2% |
| that, and a backup that is 30% done is kept | 0.61 | 0.70 | 6.9% |
| a budget of 1% for backups, and the queue counts 1.35 times (kept) | 0.66 | 0.94 | 5.8% |

The fourth row would bring back the first cause. The budget first counted all backups, and made 100355 late although its
GPUs were idle. It now counts only those that held up another batch, and never keeps one past 75% of the window.
On three of the six fleets the stretch is still 9 to 15% above that without backups.

## Rules taken out

Each was turned off alone, and changed no count of late batches by more than noise.

| rule | effect of removing it |
|---|---|
| a trial's own patience | none; a slow trial is a backup |
| patience with a new fleet's first wave | none |
| a shorter interval for trials after an outage | `few-gpus`: 2.3% extra work for 3.2% |
| a middle level of room | none |
| a calendar of each lease's end, in place of a mean for each score | none; a wrong wait now costs work, and little time |
| `raced_time`, each rollup's own usual pace | `stragglers`: 1.214 for 1.210, and none |

These were tried too, and stay: spare machines for merges (`stragglers` 1.243), the copy well past the last call (1.227),
the hidden stall (`uneven-leaves` 1.99 for 1.80), the best pace (`sabotage` 1.26 for 1.17), short expiry on a choked fleet
(seed 55: 37 late), and patience before the first proof (a slow new fleet races itself).

## Wrong guesses

- **Any rollup may borrow from windows over half its own.** `dust` then delayed others to 248 s. With one more share it was
  90 s, so a rollup with 32 open batches gets none.
- **A new machine starts from the usual pace.** Then `trial-farming` earned three times as much as honest work.
- **The first proofs show the usual pace.** With heavy tails they are the quickest fifth, all other leases went overdue,
  and `heavy-tails` spent 8.5%. The margin now grows with the square of their spread.
- **A lease's expected end is known at its offer.** On a new fleet it came from the declared work, so multiplying all work
  and speeds by 20 changed p99 by 5 to 8% (`eacf4e93`).
- **Giving a job back should count for more than a lapse.** It changed no attack's profit, and was left out.

## Results

| | before | after |
|---|--:|--:|
| Late, of 936 feasible from 300001 to 301000 (`acc7c26f`; the second half with `--new-keys`) | 5 | 1 |
| Late, of 473 feasible from 400001 to 400500 (`eacf4e93`; likewise) | | 0, at 3.7% extra work |
| Harm over 5%, of 34 from 301001 to 301020 and, with `--new-keys`, 301029 to 301048; ten seeds each | 24 | 20 |
| The worst harm there | 229 | 34 |
| `stragglers`, seeds 1 to 10: stretch at 5.0 to 5.1% extra work | 1.219 | 1.197 |
| `uneven-leaves`, seeds 1 to 10: the worst stretch, against a limit of 2.1 | | 1.99 |
| `every-copy`: profit, in millions | 34.7 | 7.4 |
| Lines in `src/` | 2,970 | 2,856 |

The one miss, 300886, sends 500 MB a second to links of 400. The survey's reference did not model them, and now does.

## What is left

- **Slow provers still raise p99 by over 5% in over half of the scenarios.** In the traces it is mostly the first or
  second batch, by one or two leaves' time.
- **Rescaling changes p99 by over 5% in 4 of those 38 scenarios,** all with `--new-keys`. In 301032 (46%) the rescaled leaves pass the
  stand-in's limit of 24 hours, so the two differ. The others (5 to 14%) were under 4% one commit earlier, and are not traced.
  A tiny rollup made no other late in 37.
- **100507 has one late batch.** One leaf is 11 times the mean, and its path needs nearly nine tenths of the window on the best machine.
- **`short-window` still makes its own batches 14% faster.** It cannot wait, so others lend to it, which is the rule.
- **Hoarders still delay one batch,** to 55 to 65 s against 50 at 0c25fbc. Fast farms get whole batches, so all leaves stall at once.
- **The crate is longer than the scheduler of 0c25fbc,** which had 2,271 lines.
- **A command with 100,000 provers** costs 1.43 and 1.29 times as much as at 0c25fbc, on two machines, as medians of three runs at
  `acc7c26f`. Single pairs ranged from 0.9 to 1.6. It was 1.66 and 1.52 before machines moved from a map to a vector.
