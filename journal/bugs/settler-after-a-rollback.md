# After a rollback the settler reported success, and then stuck

**Found by** an independent model, testing daily use.

**How it showed.** A rollback lost a settled batch, and another took its number. `rollup settle` exited with 0. The operator
then proved the lost transactions again and built on them, and the command went on advising a rewind to that very state.

**Cause.** It compared the contract only with the first batch that it might send. With no such batch it compared nothing, and
it never looked further along the line. A settler that ran through a rollback also kept the lost batches and their certificates.

**Fix.** It looks for the contract's state [anywhere on the line](../the-operators-line.md), its tip included, and fails if that is
nowhere. It reads the last final batch that it knows again, and forgets them all if that has changed. A certificate is kept with its batch.

**Cost.** A batch that leads to the contract's state a second time is passed over, so the contract logs no digest of it.

**Test.** `only_the_operators_line_settles_and_the_advice_mends_a_contract_that_has_left_it`.
