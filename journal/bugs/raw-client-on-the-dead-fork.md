# After an undone rewind, a raw client's batch was proved on the dead fork

**Found by** an independent model, reading the code. The test then reproduced it.

**How it showed.** An operator rewound, abandoned that batch, and sent a plain `Submission`. It was admitted on the fork that the operator had left.

**Cause.** [The guard](abandon-undoes-rewind.md) was in the SDK alone.

**Fix.** The market refuses that batch with `start_needed`, the code that the SDK already used. The fuzzer's referee checks every admission for it.

**Cost.** A client that meant the old fork must now say so. One of release 0.1.0 cannot name a start, but can rewind to the last final batch.
An abandon from before the upgrade is known only to history, which [a later fix](rewind-abandoned-before-the-switch.md) has the coordinators read.

**Test.** `after_an_undone_rewind_no_batch_is_admitted_until_it_names_its_fork`. `a_rollup_knows_the_undone_rewind_until_its_next_batch` sent just such a batch, and now names its start.
