# While the store was out, a submission and two recent reads failed

**Found by** an independent model, testing the history store on real processes.

| what failed | cause | fix |
|---|---|---|
| The evidence for a fresh slash, if the same bad bytes had been sent long ago | The store's copy of the forgery stood in for the table's | [The table has what its pages call for](proofs-only-in-the-store.md) |
| `ledger list --since` and `ledger totals` | Their binary search began in the middle of the ledger | It goes back from the end, in steps that grow by a quarter. Doubling would read twice as far back as the answer lies |
| The first batch after an old abandon | Before it signs, the SDK [looks for an undone rewind](abandon-undoes-rewind.md) among the abandoned batches | The market keeps that rewind until the next admission, and the rollup's view has it |

**Cost.** The search takes up to 60 more reads on a ledger of a million entries. A rollup has one more field.

**Limit.** A client of 0.2.0 still reads the abandoned batches. So does any client after an abandon from before the upgrade, of which the migration cannot know. A batch that names its start needs neither.

**Test.** `a_forgery_stays_on_the_disk_for_as_long_as_any_page_that_calls_for_it`, `a_search_reads_little_that_is_older_than_its_answer`, `a_rollup_knows_the_undone_rewind_until_its_next_batch`,
`the_first_batch_after_an_abandon_needs_no_old_history`.

An independent model, testing this fix, found that [`rollup check` still failed](rollup-check-needed-the-store.md) in an outage.
