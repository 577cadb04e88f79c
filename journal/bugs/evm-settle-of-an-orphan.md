# `coppice-evm settle` succeeds for a batch that was never settled

**Found by** an independent model, testing the wrap, with a mock. **It is open.**

**How it showed.** A reorg orphaned batch 1, and 0 and 2 were settled. `settle` of batches 0 and 1 then ended with 0. The case needs `EVM_BIN`, a build of the EVM rollup with `--bin coppice-evm --example native-backend`.

**Cause,** from reading. `backends/evm-rollup/batcher/src/settlement.rs` compares states only if the contract is exactly one batch further.

**A fix to try.** Require each named batch's `Settled` event, with its claim.

**Test.** The case `wrap_storm orphan`, of the group `open`.
