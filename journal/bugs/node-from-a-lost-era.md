# One node from an era that was rolled back kept clients waiting

**Who found it.** An independent model, reading [the fix for its other half](floor-of-an-old-era.md#a-node-from-an-era-that-was-rolled-back).

**How it showed.** A node is down during a rollback, and is then restored from the lost era. It shows clients that era's chain, and they get no answer that needs a majority.

**Cause.** If two chains part, a client needs half the members of each. It did so even for a chain that its own user had given up with `accept-rollback`.

**Fix.** A client ignores a chain that parts from its confirmed one at an era that the user has voided (`client/electorate.rs`). It reads the voided notes, which were kept already.
A voided era that *continues* the confirmed chain has been made again, and counts.

**What has no fix.** A client that never gave that era up sees the same bytes as when removed keys sign a rollback of their own, and the one honest node in reach shows the true chain. It must then wait.
The node cannot tell those two apart either. So it has to be wiped. And a client of 0.1.0 refuses every chain with a rollback, by its own code.

**Tests.** `a_node_with_no_proof_of_a_rollback_keeps_no_client_waiting_that_has_accepted_it`. `a_node_with_no_proof_of_a_rollback_keeps_no_new_client_waiting` is expected to fail.
