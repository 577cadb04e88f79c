# The settler settled the fork that the operator had left

**Found by** an independent model, testing the clients and connectors.

**How it showed.** Batches 1 and 2 were final and unsettled, and batch 3 rewound past them. The operator abandoned 3 to
correct it. Within a second `rollup settle --follow` settled 1 and 2 for good, and nothing after them could settle.

**Cause.** The settler followed the chain back from the latest batch that was left. It never read that a rewind had been
undone, though the network refuses every batch for that reason. It also read its pages at different moments.

**Fix.** [One pure function](../the-operators-line.md) gives what may settle. While a rewind is undone there are two lines, and
only what is on both settles. The batches are read as of one moment, and again once their certificates have come.
A transaction that is no longer due, and not mined yet, is replaced by an empty one.

**Cost.** Each step reads the rollup's view and one more batch. A step that sends does that twice.

**Test.** `nothing_settles_on_a_fork_until_the_operator_has_named_it_and_a_contract_can_start_with_a_rewind`,
`only_the_operators_line_settles_and_the_advice_mends_a_contract_that_has_left_it`, `a_settlement_that_waits_in_the_pool_is_withdrawn_after_a_rewind`.
