# A rollup's share and room were machines that refuse it

**Found by** reading the scheduler, and then shown in `coppice sim`.

**How it showed.** 175 of 200 machines refuse a rollup, which is in time alone on the other 25. Beside a rollup that every machine takes, and that needs only those 175, 6 of its 8 batches were late. Beside long jobs, 4 of 8 were, by up to 95 s.

**Cause.** Placement asked who may take a job, but shares, room, the reserve and the main pace were all of the whole fleet. So the rollup lent a share that it could never have had, and idle machines that refuse it counted as its room.

**Fix.** The missing state was a rollup's *reach* (`reach.rs`). It is worked out at each refresh of the shares, in one pass over the fleet, and only while some machine may be unwilling.

| option | why not |
|---|---|
| Lower a narrow rollup's fair share | That share also caps what it may claim, so it would go later, not sooner |
| Keep exact sums for each class of machine | A staker can make thousands of classes, and each decision would read them all |
| Count no machine with conditions as room | If every machine refuses one spam rollup, nobody has any room |

**Wrong guesses.** The first version made the long jobs' batch take 1,901 s, against 1,245 s before: when the best machine was another's room, the job waited though others were idle. It had no reserve, which seemed to be why seed 1 of the survey had two late batches. There the long jobs begin before the second fleet has announced itself, and one second later none is late.
The reserve that was then added had rules of its own. An independent model, testing it, found that it idled one of three slots and made a batch late. It is now a part of the one reserve.

**The survey.** Of seeds 500001 to 500230, 212 are feasible, and three had late batches, before the last two changes:

| seed | cause | now |
|---|---|---|
| 500223 | The search gave up after 32 unwilling machines, and a lot seldom fell on the few fast willing ones | On time: it also looks at the reach's main score |
| 500105 | It is late with no conditions too, and on 0.2.0. All 488 slots are then busy from 100 s to 700 s. The scheduler measures about 4 s of overhead for a job, and the reference allows 1.8 s, since it has no waits behind the log's lost packets. That does not show that no scheduler could be in time | Open |
| 500121 | Partly traced. With 10% of leases missing, capacity by score sinks from 8,060 to under 5,600 while true speed stays level. About 300 of 2,496 slots idle while 1,000 jobs wait. A guess: a distrusted machine gets only leaves, which hardly mend its record | Open |

The survey can also draw floors, capabilities and objections, which showed [two](objectors-within-reach.md) more [bugs](stalls-on-programs-use-up-slots.md). `--conditions=refusals` gives the scenarios above. Its seeds 600009 and 600012 are on time.
Seed 500105 is the test `short_jobs_on_long_lossy_links_are_in_time`, which is expected to fail. Seed 500121 has none: it is long, and on time at an eighth of its size.

**Left.** Reaches are taken to be nested, which keeps too much room where they are not.

**Tests.** `a_rollup_does_not_lend_a_share_of_machines_that_refuse_it`, `machines_that_refuse_a_rollup_are_not_its_room`, `a_refused_rollup_that_rests_keeps_no_slot_from_a_batch_that_needs_all`, and the survey's `--conditions`.
