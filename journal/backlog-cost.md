# A backlog must not lower capacity

**The problem.** On eight cores, a network that carried 1,226 jobs a second got a burst of 102 batches. It fell to about 1,060 jobs a second, and never caught up.

## What grew with the state

| cost | when | now |
|---|---|---|
| Encoding and hashing the whole market, while the log waited | up to ten times a second | only the pages that an entry changed |
| Adding up the space of every open batch | each group of proofs, and each reading | a running total |
| Walking the 511 jobs of a batch that has no proof yet, to list its blobs | every 2 s | skipped |
| Forecasting 256 batches of every rollup | every 250 ms | long backlogs take turns |
| Asking 32 rollups about slow machines that they had just declined | each delivery | the answer is remembered for the tick |
| Reviewing every job | after each outage | each job learns of the outage when it is next looked at |
