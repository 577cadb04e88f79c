# The brief, the peer, and two flaky tests that were real bugs

[Benchmarks](../docs/benchmarks.md) has the figures and commands. This is what was decided on the way.

## 600 provers that burn

One run costs some 170 core-hours, so there was one, at `286dc5e`: 60 of 60 batches on time, with a
stretch of 1.29 against 1.22 for provers that wait on one machine. We did not separate the sites' 60 ms
from the burning. A prover's core is a virtual one, and the work was sized on another machine, so we
feared that the fleet would be far slower than declared. It burnt 377 of its 600 cores, and kept up.

## Aztec's broker

Its single driver might have been the limit, which would flatter our ratio, so we also ran four. They
got less, 1,033 to 1,484 jobs a second against about 1,500, with a p99 of 9 s, since each also enqueues
as fast as it can. The broker used under one and a half cores either way. We quote the better figure,
and beside it the 2,300 that another machine gave.

## A shortcut that was taken back

To hasten status reads, a closed batch was answered without asking the leader (`7ca06ac`). The answer
was right, but a node that was cut off gave it too, which [the outside check](outside-check.md) caught.
It could have been listed as an exception. We restored the barrier (`5f2f420`), because our own timing
read a closed batch, and so the shortcut improved the measurement more than it helped anybody waiting.

## Two flaky tests

- *A won lease was reported as gone.* After a failover, the new gateway's welcome could overtake the
  delivery's receipt. The daemon now leaves a lease that it is delivering to the receipt (`400c570`).
- *The conformance kit passed a backend that spins.* It looked for a fifth of a core, and at a load
  of 185 on 32 cores a spinner gets less. It now also looks for a thread that never rests.

Neither test was changed.
