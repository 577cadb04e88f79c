# A transfer that has paid exits with 5, and gives no nonce

**How it showed.** Under outages a script that repeated `wallet transfer` after status 5 paid twice.

**Cause.** The order had applied, and the command then failed to read the new balance.

**Fix.** Once the order has applied the status is 0. If the account or the new rollup cannot be read, the command warns,
and prints what it did without it. The advice of `batch submit --wait` now has `--sequence` and `--epoch` too.

**Cost.** In that case the JSON result has only the address, or the rollup's name.

**Test.** `an_order_that_has_applied_succeeds_though_nothing_can_be_read_afterwards`.
