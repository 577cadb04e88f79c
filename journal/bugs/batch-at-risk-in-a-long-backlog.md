# The explorer said "On time" while a batch was expected late

**How it showed.** By reading, and then in the test below: the eleventh batch of twenty was at risk, and was not listed.

**Cause.** Only a rollup's seven oldest batches and its newest were estimated, since each estimate walked all earlier
batches.

**Fix.** One pass estimates them all. A page takes no more rollups once it has 10,000 open batches.

**Cost.** The list takes time in proportion to the backlog.

**Test.** `a_batch_at_risk_is_found_in_the_middle_of_a_long_backlog`.
