# A block's bytes waited behind every other rollup's proofs

**Found by** an independent model, testing the target on separate machines.

**How it showed.** 21 of 36 blocks with a window of 10 s were on time in calm, and 4 of 60 while a region was lost. Their last leaves were offered 2.8 s and 5.2 s after the seal.

**The cause,** of the part that lies between workers. Tight witnesses and proofs shared a connection with all other proofs, and a disk's queue with all witnesses. That connection was never warmed, and its lone heartbeats made BBR stall a burst.

**The fix.** [A lane of their own](../tight-bytes-first.md), which also has the timings, the cost and what is left.

**Tests.** `simulated/tight_lane.rs` in the coordinator's tests, and `link/tests.rs` in the worker.
