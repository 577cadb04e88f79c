# Estimates ignored the batches of a rollup's former proof system

**Found by** an independent model, reading the code. The test then reproduced it.

**How it showed.** After a change of terms, a batch was quoted at 22 s behind one that no prover could prove. An open batch's estimate had the same fault.

**Cause.** Each proof system has its own pool, which estimated alone. Batches become final in order across them.

**Fix.** `time_in_chain` takes the latest time over the pools, for quotes and open batches alike. There is none behind a batch that has no willing machine, or whose system is suspended.

**Cost.** One look into each other pool for each estimate.

**Test.** `estimates_wait_for_the_open_batches_of_the_former_proof_system`.
