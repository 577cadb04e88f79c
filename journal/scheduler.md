# The scheduler: measured time, shares with lending, and what each rule is worth

[`docs/scheduler.md`](../docs/scheduler.md) explains the result. All figures are from the simulator, where provers wait
and burn no CPU. *Stretch* is p99 seal-to-final over the critical path.

## The problem

At 0c25fbc, 70 of 378 [feasible random scenarios](feasible-survey.md) had a late batch. There were three causes.
Due times came from declared work, so a fleet 16 times faster noticed a stall 16 times too late. Rollups took equal
turns, whatever their slack. And a job took any idle machine, however slow. The scheduler was also a part of `Market`,
with access to the ledger.

The *tuning set* below is those 378 scenarios, and 186 more with the keys `leaf_spread`, `hurry` and `machines`.
The first version of the new crate, before any tuning, missed on 11 of the 378.

## What each rule is worth

One rule at a time was turned off by its parameter, on a version just before `5000d76`. With all rules on, 1 of 564
scenarios had a late batch, and `stragglers` had a stretch of 1.196 at 5.1% extra work. Named scenarios are means of
seeds 1 to 5. A difference of one scenario in 564 is noise.

| rule turned off | late, of 564 | other effect | kept |
|---|--:|---|---|
| lending (`urgent_from`, `lend_until`) | 25 | `shared-hour`: 19 late batches | yes |
| room against long jobs (`long_job`) | 14 | `long-jobs`: 27 late batches | yes |
| waiting for a faster machine (`worth_waiting`) | 8 | `few-gpus`: 31% extra work, twice the stretch | yes |
| short expiry on a choked fleet (`choking_misses`) | 1 | seed 55: 33 late batches | yes |
| the budget (`most_ease`) | 1 | `heavy-tails`: 8.3% extra work; three scenarios fail `[expect]` | yes |
| the price of misses (`miss_price`) | 0 | `bare-majority`: stretch 3.14 for 1.39; hoarders double the mean batch | yes |
| misses that count by level (`level_gain`, `low_recovery_gain`) | 0 | `bare-majority`: 1.55; `every-copy` earns 35% more | yes |
| ignoring silence after a false alarm (`ignore_silence`) | 1 | `false-alarms` causes 13.7% extra work | yes |
| correcting declared work (`misdeclared`) | 1 | `understating`: others take 89 s for 56 s | yes |
| a further copy well past the last call (`well_past`) | 2 | `stragglers`: 1.228 at 4.0% | yes |
| trials (`leaves_per_trial`) | 2 | newcomers are not measured while the fleet has spare slots | yes |
| the refund of lost races (`refund`) | 1 | `loafing` gains 58% | yes |
| merges with slack go by lot (`slack_machine`) | 0 | `loafing` gains 5% | yes |
| a reserve of the fastest machines for races | 0 | `stragglers`: 1.218; `loafing` stops paying | **no** |
| a target that follows the slowest path | 1 | `heavy-tails`: 0.7 points more extra work | **no** |

## The reserve: a real trade-off

| reserve, in slots for each likely miss | `stragglers` stretch | `loafing` gains |
|---|--:|--:|
| 1, with lost races refunded three times over | 1.201 | −3 to +14% |
| 0.4 | 1.207 | |
| none, with lost races refunded once | 1.216 to 1.221 | −2 to −6% |

The old scheduler had a reserve, and 1.201. Machines in a reserve idle, so it pays to be slightly slower than they are.
A refund that covered the idling made `false-alarms` pay. The reserve saved no deadline, so it went, and the price is 1.3%
of p99. It is in `93ab598`, with the following target, and `741d037` removes both.

## Lending

| design | result |
|---|---|
| two classes: urgent, and the rest | 16 of 375 late |
| three: urgent, behind, and the rest | 5 of 375 |
| three, and a rollup borrows only from longer windows | the same; beside a flood, others take 60 s for 229 s |

Ordering jobs by level, or depth first, made no difference. Attacks written afterwards found five faults (`0b61f55`):

| attack | harm | missing principle |
|---|---|---|
| `overlong-job-flood` | 95 late | A loan must be recallable. Room is now judged by the fair share. |
| `borrowing-flood`, at 75% load | 52 late | A loan that cannot save the borrower is not made. |
| the same, with a backlog limit of 8 | 21 refused | The backlog limit is a deadline too. |
| `idle-room` | 34 late | Headroom must be in proportion to the work that was paid for. |
| `overstating-names` | honest provers lose 314 million | An unchecked declaration is no evidence that a machine is fast. |

Each now does none of that harm. The second cure is partial: there the others' load is above their fair share, and
a smaller flood that *can* be saved still borrows. That case has not been measured.

## Wrong guesses

- **A slow proof is always a good sample.** One slow proof of a 1 ms job gave a pace of thousands. Newcomers got leases of
  3.4 hours, and another rollup was 55% on time. A sample now tends to the prior as its work falls below the overhead (`32fde06`).
- **A tolerance keeps corrections and paces apart.** Only their product is measured. On seed 100302 paces drifted to 180 and
  corrections to 0.009, and one stall went unnoticed for 9,300 s. A correction now stays `1 + 2 d²` times closer to 1.
  With `1 + d` the drift stopped too, but `understating` delayed others by 4%.
- **Without a reserve, `stragglers` cannot be met.** It gave 1.30 at first, and the reserve came back for that.
  Later rules closed most of the gap, and only the table above showed it.
- **Leases past their expected end are about to free a slot.** They are mostly stalls, and jobs waited for them.
- **Room applies to everybody.** A rollup's own room blocked its own long leaves.
- **A new fleet's first leases all deserve patience.** That delayed the races of very long leaves.
- **A newcomer's penalty needs a cap.** With one, `few-gpus` had a stretch of 0.30 for 0.21.
- **A new machine may tie with a measured one.** Then `trial-farming` earned 87% more than honest work.
- **Any merge will do for a trial.** On urgent merges, absconders were outrun before they could be slashed.

`hidden_stall`, `trial_patience` and `slack_margin` were tuned partly on seeds 1 to 10 of the shipped scenarios.

## Results, and what is left

| seeds | commit | feasible | with a late batch | extra work |
|---|---|--:|--:|--:|
| 100001 to 100500 | `32fde06` | 474 | 4 | 3.7% |
| 450 of 100501 to 101000, `--new-keys` | `32fde06` | 405 | 8 | 3.7% |
| 200001 to 200500 | `6efe089` | 474 | 2 | 3.9% |
| 200501 to 201000, `--new-keys` | `6efe089` | 452 | 2 | 3.6% |

The first two sets were read to find faults, so the last two were drawn afresh. Only 2 of those 12 misses were cured, by
the anchor above. So the fall is mostly luck, and the true rate is near 14 in 1,805. The misses that were traced have two causes.
Both were fixed later: see [slow machines](bugs/slow-machines-missed-deadlines.md) and [long jobs](bugs/long-jobs-took-the-room.md).

- **A few fast machines beside many slow ones** (100355, 100369, 100663, 100747, 100775). A leaf starts on a slow machine, and is
  raced too late. The target follows the best *idle* machine, which is a slow one while the fast ones are busy. Counting busy
  machines too cut the late batches in these sets from 91 to 62, but cured one scenario, and was left out. The four misses of the last
  two sets have the same theme, and have not been traced.
- **Long jobs beside a very short window** (100287, 100539). In both, the short rollup's leaves wait 30 s or more for a slot,
  soon after the first burst of long jobs. The room was too small; why is not known yet.

Other figures that are missed:

- **Slow provers raise p99 by over 5% in 6 of 11 scenarios** (201001 to 201014), and in 12 of 14 on an earlier set. In the runs that
  were traced, the first batches went to unmeasured slow machines, and p99 of a short run is its slowest batch.
- **The crate has 2,832 lines, and the old scheduler had 2,271.** The crate includes quotes and farms, which are new.
- **A command costs the market 1.48 times as much** with 100,000 provers: 19.6, 21.0 and 19.8 µs at `32fde06`, against 14.2,
  13.2 and 13.4. That is within the limit of 1.5 only by the median.

## Results that pass narrowly

- `uneven-leaves`, on its own seed 26, had a stretch of 2.109 at `32fde06`, against a limit of 2.1. A change to the learning of
  paces, made for another reason, gave 1.908. That is chance: its p99 is set by one or two very long leaves.
- `late-reports` delayed batches just over 3% more than `declining-near-root`, and its test failed. A declined offer now counts
  as much as a stall (20%, and 15% before), which removes a parameter. The difference is now 2.3%, on one seed.
