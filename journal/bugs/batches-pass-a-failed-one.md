# Batches that were sent behind a conflicting one are accepted

Open. **Found by** an independent model, testing the fixes of batches side by side, the daemon and the seal.

**How it showed.** Batch 0 is accepted. Its sequencer seals 0 anew, and sends 0 to 3 side by side to `rollup serve`. Batch 0 gets `batch_conflict`, but 1 to 3 are accepted, paid and made final, from the end of the other batch 0. `Operator::submit_as` promises that they fail too. No fault is needed.

**Cause.** In `client/pipeline.rs`, `end_of` takes the rollup's state once the number is used, whichever batch used it. And when the batch ahead has failed, `submit_at` goes the usual way, with no start.

**Proposed fix.** A batch whose place was behind a failed one fails with it. One that comes after the failed one has left the pipeline has no link to it, and needs its start.

**Script.** `batches_pass_a_failed_one`.
