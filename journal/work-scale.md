# A scale for declared work

## The problem

OpenVM declares its work for CPUs: 2,200 s for a leaf that a GPU proves in 12.5 s. So a GPU network paid 170 times too much, forecast its first batch nine hours late,
and would have waited hours for a stall in that batch. The backend's costs are part of its identity, so they cannot change without stopping every rollup.

## The options

The rule `work_scale.SYSTEM` is in millionths, and a batch keeps the value that it came with. The question was where to apply it.

| option | |
|---|---|
| Scale the work as the batch is admitted, for everybody | The least code. But a pace is time over work. An amendment from 1 to 1/100 would leave each measured GPU expected in 0.13 s, so every lease would expire. A daemon's calibration would be wrong in the same way |
| The same, and convert or forget the paces at an amendment | Open batches keep their scale, so the scheduler would learn from two units at once |
| **Scale only the money. Tell the scheduler the scale as its reference pace** | Offers, paces and calibrations stay in declared work. The scale replaces "1" in the dozen places where nothing has been measured |

A machine's floor is compared with the price times the scale. Otherwise an amendment could cut a prover's pay a hundredfold without touching its floor.
A scale is at most 1, since `price` can be raised, and at least 1/10,000, since paces have six decimals.

## What it gains

The tests in `crates/market/tests/market/work_scale.rs` play ten machines that are 170 times faster than declared, with 8 leaves and a window of 10 minutes.

| | no scale | scale 1/170 |
|---|---|---|
| The first quote | after the deadline | within a factor of two of the true time |
| Every first lease stalls, with races or with timeouts | late | in time |

No real GPU has run under a scale in these tests.
