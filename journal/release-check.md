# The first runs of the release's check

**Problem.** `cargo xtask release-check` had never been run. Four of its steps were run in parts on `a1c5e507`, on 32 cores with a load of 100 to 500. So the wall times say little. The step `outside` is in [its own entry](outside-check.md).
Two steps had [a second run](#the-second-run-on-the-frozen-rules), on the frozen rules. **The whole check has never passed in one run, and `mutants` would fail today.**

| step | what ran | result | CPU |
|---|---|---|---|
| `seeds` | 639 new seeds, 32 to 35 of each of 19 kinds, from 800000 into each | 3 failed, and all are mended | 10.3 s a seed, so 18 hours for the step's 6,400. The build takes 36 minutes |
| `upgrades` | all 11 cases | all passed | 29 minutes, and 77 to build the five earlier releases |
| `guards` | all 97 | 94 held, and 3 did not run to their end. Those held later, as below | 56 minutes. It took 20 minutes, seven at a time |
| `mutants` | all 76 compile. 62 of the 111 trials | 61 caught, 1 missed. 48 bugs were caught at least once. The miss is mended | the build takes about 35 minutes |

**Not done, in both runs together.** 3,000 restore seeds and 1,000 of the bridge were wanted, and 102 and 101 ran. Most catches were not checked against a run with no bug.
Three of 1,386 seeds failed, so the whole step must be expected to find more.

## What the first run found

| what | whose fault | |
|---|---|---|
| Seed 130800010 | the product's | [A new table had no catalog](bugs/new-table-without-a-catalog.md) |
| Seeds 160800005, 60800023 and 90000116 | the checks' | [A refused read](bugs/refused-read-taken-for-a-fork.md), [a short jam](bugs/jam-between-glances.md), [a majority in repair](bugs/staller-excused-after-a-rollback.md) |
| The guard `thin_uplink` | the case's | Its four proofs had become one span. Its network now has no spans, and it holds |
| The guard `doubts forgotten_briefly` | the case's | The proxies delivered a dead node's proof after the cut. So it broke off, or held for no reason. They now lose those bytes, and it held four times of four. *A wrong guess:* that the cut came late. Waiting for it changed nothing |
| The guard `changes` | the machine's | It was refused with `out_of_space` twice, on a disk that dozens of other nodes shared. It held on a file system of its own |
| The planted bug `resumed-before-repriced` | the story's | The fuzzer caught it, but `one_amendment_may_cut_the_price_and_make_a_dearer_batch_final` did not: a suspended system's batch gets no custody, so it became final only after the amendment. The story now has custody first, and catches it |

## The second run, on the frozen rules

It had what CPU the full check left over, at a load of 100 to 230, and was stopped after 45 minutes. Nobody had noted which 28 bugs were untried, so all 76 were started.

| step | what ran | result |
|---|---|---|
| `seeds` | 747 new seeds, from 500000 into each kind: 68 each of restores, rollbacks and the bridge, and 32 to 35 of each of the other 16. The 28 that were running at the end are not counted | none failed |
| `mutants` | 105 of the 111 trials ran to their end | 104 caught, 1 missed. 74 of the 76 bugs were caught at least once |
| their controls | 26 of the tests that caught a bug. About 50 tests and seeds were left, with every seed among them | all 26 pass with no bug |

At least 708 of the seeds ran on `ba59ba47`, and the rest on `ba33b649`. So the longer patience of a sole coordinator, which came between them, has seen at most 39.
The last 32 bugs by name ran on the first commit, and the other 44 on the second.

| what it found | |
|---|---|
| A story failed with no bug | `the_price_meets_the_floor_of_most_of_the_stake_and_a_batch_keeps_its_own` still had the rule from before `7dc1dcb2`. It passed for the catch of three unrelated bugs, which gave it away. `ba33b649` mends it, and those three catches are not counted |
| `silence-is-consent` survives the 40 restore seeds | **Open.** Its story catches it. [The details](bugs/planted-bugs-that-seeds-miss.md) list the six unfinished trials too |

### Changes of tests, read by a model that did not write them

| commit | as strict as before? | right? |
|---|---|---|
| `cadb9e5a`, a jam at every tick | It excuses a little more, but only for a delay that some node's market really showed | Yes. The market lengthens the grace at every reading, and the formula is unchanged |
| `6f30733b`, two guards | `doubts` is stricter, by two assertions. `thin_uplink` keeps its limits, and has its four proofs again | Yes. But that guard no longer sends a span over its thin line |
| `ba59ba47`, the amendment's story | Stricter | Yes. It failed with its planted bug, and passed without |
| `3af65c46` and `d3fe9913`, named tests | Stricter, since fewer tests may make the catch | Yes. All nine bugs were caught by the tests that they name |
| `87e38427`, witnesses made ahead | No limit changes, and the load is the same or higher | Yes. A batch made ahead is used only for the same number and poison, and still waits for its seal |
| `6080eb56`, a slow fleet | As strict: still three exact counts | Yes. Two batches that are each replaced once make 4 accepted and 2 abandoned, as the test's comment says. That funds had stopped the second fits the code, and was not run |

## What was made cheaper

| change | gain |
|---|---|
| An earlier release that has been built is not built again | `target/releases` can be copied to another clone, which saves the 77 minutes |
| The planted bugs' tree is built from the real one's folder | It had the compiler's flags twice, so no build of the dependencies could be reused |
| Trials run side by side on four threads each, and stop at the first complaint | Not measured. On 32 threads a catch at seed 2 cost up to 32 seeds |
| Real-time trials name their test | On the busy machine an unrelated test had failed first, and passed for the catch |

A profile of one seed is flat: the C library has 18%, signatures 14% and tokio 14%. No change there would save much.

## Tests that are gone since 752e4b5f

Of 2,579 names, 69 were gone: 26 renamed, and the rest replaced or deleted with their subjects. Three were restored, for changes that 0.3.0 overruled and for a founder that trusts its disk.
One promise has no successor: coordinators no longer pass `anchor.overruled` on, which [is listed](bugs/open.md).

The extra time for a claim that states none looked like a branch for daemons of 0.1. It stays, since the API of 0.3.0 promises it.

## A thousand seeds of the bridge

1,020 seeds from 300600000, on the release's code. **Six failed,** all by [faults of the simulation](bugs/six-seeds-and-their-checks.md). No seed found the bridge unable to pay what it owes.

| seeds | broke | |
|---|---|---|
| 300600309 | `progress` | A node was out of service 30 s after the heal |
| 300600485 | `progress` | A node lacked one blob of an open batch 30 s after the heal |
| 300600440, 300600808, 300600862 | `the_guilty_are_slashed` | A stalled lease cost no stake |
| 300600916 | `the_guilty_are_slashed` | A stalled lease was still open 11 s after its time to make good |
