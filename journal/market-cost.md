# What a command costs the market

A command's cost should grow no faster than the logarithm of provers and open batches, so every
index in the market is an ordered map, and nothing in `apply` walks the fleet or the backlog.

`cargo bench -p coppice-lab --bench market`, one run on one core of an AMD EPYC:

| provers | open batches | mean per command |
|---|---|---|
| 600 | 5 | 3.7 µs |
| 2,000 | 17 | 4.5 µs |
| 6,000 | 47 | 5.6 µs |
| 20,000 | 159 | 7.0 µs |
| 100,000 | 796 | 10.4 µs |
| 600 | 816 | 3.5 µs |
| 600 | 8,916 | 3.5 µs |

167 times the provers costs 2.8 times as much. The logarithm alone would give 1.8; we put the rest
down to cache misses, but did not measure that. The backlog costs nothing.

One walk had crept in: drawing a prover from the reserve by its place. We expected it to dominate at
100,000 provers, and it was 0.9 µs of 11.3. Drawing by score instead (3694e60, which the table
measures) looked equivalent and was not: scores crowd at the slow end of the reserve, those provers
got too few leaves, and in `calm` slowing down paid 20 to 50% on each of eight seeds. An economics
test caught it. The walk is back, with a bound of 1,024 steps.

Hash maps would be quicker, but their order differs between replicas, and at 4 µs the market is far
below the cost of checking one signature.
