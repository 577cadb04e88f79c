# A batch passed `--dry-run`, and was then refused

**How we knew.** Independent models, testing the market and the clients, gave a batch less work than its rollup had registered. It was quoted 24,088, and refused under a cap of 48,176:
"the batch needs 63088". The balance was judged likewise. And `--dry-run` passed a revoked key.

**Cause.** Before it read the bytes, the market priced a batch at the registered work, which is a guess and no bound. And the command line and the SDK each had their own list of reasons to refuse.

**Fix.**

- Unread, a batch is held against the least that it could cost.
- That alone would let a batch that is too dear be signed, and its refusal would then be no final answer. So a draft states its `contents`, and the look prices those.
- `--dry-run` and `Operator::quote` call `Signer::rehearse`, which takes the submission's own steps up to the signature. Both lists are gone.
- A checker that found a batch over its cap gave no opinion, so the sender got `unavailable`. It now gets `fee_too_high`.

**Cost.** An operator who can pay for the merges and the handling has its bytes read, as a backend's operator always had. A client of 0.2.0 states no contents.
So between the least and the true price it signs the batch, and exits with 5 where it gave 3, under the same code.

**Test.** The first two in `crates/coordinator/tests/simulated/operating.rs`.
