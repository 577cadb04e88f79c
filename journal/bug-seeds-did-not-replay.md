# Some seeds did not replay exactly

**How we knew.** Three runs of seed 9,000,000 had three digests, and so had three of 80,000,000. The test of replays ran only seed 0, and passed.

**Cause.** A client draws the ids of its orders from the system, unless it is given a seed. The simulation's own clients had one, and the lab's provers had none.
A prover sends an order whenever it stakes.

**Fix.** Each client of a prover gets a seed from the scenario's seed, the prover and the time of its visit. One seed for all of a prover's visits would give two orders one id.

| | runs | digests |
|---|--:|--:|
| Seed 80,000,000, with only this fix switched off | 4 | 4 |
| 18 seeds from all eight ranges, with the fix | 2 each | 1 each |

We also looked for iteration in hash order. The blob index gives a sweep's holes in that order, but they go to the disk in one call.

**Test.** `a_seed_replays_exactly_and_another_does_not` now runs seed 80,000,000 twice too.
