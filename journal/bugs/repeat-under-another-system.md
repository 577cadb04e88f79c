# The repeat of an abandoned batch is prepared for today's proof system

**Found by** an independent model, testing the command line with random commands.

**How it showed.** After a change of proof system, `batch submit --sequence --epoch --work-per-leaf` for an abandoned batch exited with 2 (`bad_leaf_work`), and not 6. Nothing is submitted or paid.

**Cause.** `cli/commands/batch/submit.rs` looks the profile up by number alone, and `GetBatchProfile` gives none for an abandoned batch.

**Open.** No fix was tried. `batch watch ROLLUP/NUMBER@EPOCH` says what became of the batch.
