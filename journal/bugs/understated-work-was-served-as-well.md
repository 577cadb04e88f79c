# A rollup that paid for a third of its work was served as fast as one that paid in full

**How it showed.** On half of seeds 1 to 12, `understating` got its batches sooner than with true work. The test had been weakened.

**Cause.** The scheduler corrects declared work, and then treated the corrected work as if it had been paid for.

**Fix.** Where no deadline is at stake, what a rollup holds counts as many times over as its work is understated. And the work
that it does not pay for comes out of its allowance for races. It is now 2 to 6 s slower on each seed.

**Cost.** A rollup that understates its work by mistake loses its hurry too. It keeps its share, and the races that a failure or a deadline calls for.

**Test.** `understated_work_is_slower_on_every_seed`, with its first bound, on seeds 1 to 12.
