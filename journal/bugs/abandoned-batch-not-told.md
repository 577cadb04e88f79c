# An abandoned batch was not told as abandoned

**How we knew.** Independent models, testing the clients, abandoned a batch at a second terminal. Each repeat of `batch submit --plan` exited with 5, and advised another.
`Operator::wait_final` gave no answer in 45 s.

**Cause.** Once a batch was accepted, the command line turned every refusal into "no final answer". And an operator named its batch by number alone, which after an abandon means the next batch to get that number.
So it would also have taken another process's replacement for its own.

**Fix.** `Failure::once_applied` gives `abandoned` its status, 6. An operator and its clones remember the epoch of each batch that they submitted or found at their start.
After their own abandon, the number means the replacement, as before.

**Cost.** One more read for a batch from before `Operator::open`, in a rollup that has ever abandoned.

**Test.** `a_batch_that_was_abandoned_before_the_wait_is_told_as_abandoned`, and `the_repeat_of_an_abandoned_batch_with_witnesses_says_that_it_was_abandoned`.
