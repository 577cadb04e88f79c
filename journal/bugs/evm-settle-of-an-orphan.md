# `coppice-evm settle` succeeds for a batch that was never settled

**Found by** an independent model, testing the wrap, with a mock.

**How it showed.** A reorg orphaned batch 1, and 0 and 2 were settled. `settle` of batches 0 and 1 then ended with 0. The case needs `EVM_BIN`, a build of the EVM rollup with `--bin coppice-evm --example native-backend`.

**Cause.** `backends/evm-rollup/batcher/src/settlement.rs` compares states only if the contract is exactly one batch further.

**Fix.** Each named batch must be the contract's last, by its state, or have a `Settled` event with its number and its end. The logs must begin with the batch that the state shows.
The end is compared and not the claim, since a batch that is proved again after a rollback has another prover.

**Cost.** To name any batch but the contract's last needs the logs back to it.

**Test.** `settle_fails_for_a_batch_that_the_contract_has_passed_over`.
