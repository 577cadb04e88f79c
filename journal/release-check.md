# The first run of the release's check

**Problem.** `cargo xtask release-check` had never been run. Four of its steps were run in parts on `a1c5e507`, on 32 cores with a load of 100 to 500. So the wall times say little. The step `outside` is in [its own entry](outside-check.md).

| step | what ran | result | CPU |
|---|---|---|---|
| `seeds` | 639 new seeds, 32 to 35 of each of 19 kinds, from 800000 into each | 3 failed | 10.3 s a seed, so 18 hours for the step's 6,400. The build takes 36 minutes |
| `upgrades` | all 11 cases | all passed | 29 minutes, and 77 to build the five earlier releases |
| `guards` | all 97 | 94 held, and 3 did not run to their end | 56 minutes. It took 20 minutes, seven at a time |
| `mutants` | all 76 compile. 62 of the 111 trials | 61 caught, 1 missed. 48 bugs have been caught at least once | the build takes about 35 minutes |

**Not done.** 3,000 restore seeds and 1,000 of the bridge were wanted, and 34 and 33 ran. 28 planted bugs were not tried, and most catches were not checked against a run with no bug.
At one failure in 200 seeds, the whole step must be expected to find more.

## What it found

| what | whose fault | |
|---|---|---|
| Seed 130800010 | the product's | [A new table had no catalog](bugs/new-table-without-a-catalog.md) |
| Seeds 160800005, 60800023 and 90000116 | the checks' | [A refused read](bugs/refused-read-taken-for-a-fork.md), [a short jam](bugs/jam-between-glances.md), [a majority in repair](bugs/staller-excused-after-a-rollback.md) |
| The guard `thin_uplink` | the case's | Its four proofs had become one span. Its network now has no spans, and it holds |
| The guard `doubts forgotten_briefly` | the case's | The proxies delivered a dead node's proof after the cut. So it broke off, or held for no reason. They now lose those bytes, and it held four times of four. *A wrong guess:* that the cut came late. Waiting for it changed nothing |
| The guard `changes` | the machine's | It was refused with `out_of_space` twice, on a disk that dozens of other nodes shared. It held on a file system of its own |
| The planted bug `resumed-before-repriced` | the story's | The fuzzer caught it, but `one_amendment_may_cut_the_price_and_make_a_dearer_batch_final` did not: a suspended system's batch gets no custody, so it became final only after the amendment. The story now has custody first, and catches it |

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
