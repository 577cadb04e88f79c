# `rollup deploy --from N` pinned an orphaned state

**Found by** an independent model, testing daily use.

**How it showed.** Batch 2 rewound to batch 0. A contract that was deployed with `--from 2` had the end of batch 1, and took nothing.

**Cause.** The command took the end of batch N − 1 for the start of batch N.

**Fix.** It takes the start and the terms of the first batch from N on that is on [the operator's line](../the-operators-line.md). It is
refused while an undone rewind leaves that start in doubt.

**Cost.** It reads every batch from N on, as the contract's settler then does.

**Test.** `a_new_contract_starts_on_every_line_that_the_operator_may_mean_or_is_refused`,
`nothing_settles_on_a_fork_until_the_operator_has_named_it_and_a_contract_can_start_with_a_rewind`.
