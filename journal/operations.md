# Probes, metrics and a ceremony with no signatures

**The problem.** A coordinator could only be watched through `coppice status`, and founding one meant
pasting addresses between three commands. Elsewhere, a prover deployment ran with no agents for about
22 hours before anyone knew (Aztec, pull request 22305).

## Metrics

- *Keep gauges up to date as things happen.* That puts work on the path of every command, and is a
  second copy of the market that can drift. Not built.
- **Read them from the market at each scrape.** Only counters and two histograms are kept, as an atomic
  add or two for each event. A scrape walks the rollups, and never the provers.

Three things would each have made a false alarm, and shaped the rest:

- *A restart replays the log,* and would count old late batches again. Counting starts at the node's
  first reading of the clock, which comes after the replay.
- *A node that is cut off has an old market,* whose open batches are long final. It publishes none of
  the market's gauges.
- *Anyone can register a rollup,* and so make series. Only the 200 whose deadlines are nearest get any.

"No quorum" is "no node is ready", and counts nothing. A node is ready only while its own readings come
back through the log, so one ready node proves a majority, whatever the members are by now.

"Deadline at risk" is the market's own estimate of finality against a fifth of the window. A fixed
minute would never fire for a day's window, and always for a minute's.

## The ceremony

We meant to have each founder sign its card. That proves nothing useful. Whoever assembles the file can
still hand each founder a different one, full of its own keys, and only comparing ids catches that. Once
ids are compared, each founder's own `genesis found` checks that its key is in the file. So a card is one
plain line, the same that `coordinator replace` takes, and `genesis found --network ID` is the safeguard.

## Sizing a fleet

`--size-fleet` simulates nine fleets around the one that could just carry the load, side by side. A
binary search would take longer, since its runs must follow one another, and lateness is not monotonic
in a single seed. In `storm.toml`, 304 provers at 99% load keep every batch on time, with a p99 of 424 s
and a backlog that never clears. A short run flatters such a fleet, so the answer is the least one that
is also at most three quarters loaded: 406.

## Logs never block

Nodes and provers log to standard error, and `COPPICE_LOG` sets the filter. Neither waits for a reader of its log. Each keeps up to 4 MiB
of unread lines, drops the rest, and logs `lines were dropped`, with their number, once the reader is back.
