# A running daemon stakes again the second part that its owner unbonds

Open. **Found by** an independent model, testing the fixes of batches side by side, the daemon and the seal.

**How it showed.** The owner unbonds, waits, withdraws, and unbonds as much again within 10 s. The daemon stakes that part again from the balance.

**Cause.** `prover/stake_target.rs` infers an unbonding from a rise between two looks, and the withdrawal cancels the rise. So [the fix for leaving in parts](leaving-in-parts.md) is not whole.

**Script.** `second_part_is_staked_again`.
