# The repeat of an abandoned batch is prepared for today's proof system

**Found by** an independent model, testing the command line with random commands.

**How it showed.** After a change of proof system, `batch submit --sequence --epoch --work-per-leaf` for an abandoned batch exited with 2 (`bad_leaf_work`), and not 6. Nothing is submitted or paid.

**Cause.** `cli/commands/batch/submit.rs` looks the profile up by number alone, and `GetBatchProfile` gives none for an abandoned batch.

**Fix.** A repeat that names an earlier epoch first asks a majority for that very batch, and exits with 6 if it was abandoned. Without `--wait` such a repeat used to print "Accepted", and exit with 0.

**Test.** `the_repeat_of_an_abandoned_batch_says_so_before_it_is_drawn_up`.
