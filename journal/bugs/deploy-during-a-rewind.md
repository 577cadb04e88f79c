# `rollup deploy --from N` pins an orphan if the rollup rewinds meanwhile

**Found by** an independent model, testing the fixes of repeats and of the settler.

**How it showed.** Batch N rewound while the roster waited for finality. The contract got the left fork's state, and the command ended with 0. That costs gas and another deployment.

**Cause.** `relay/deploy.rs` reads the start before the roster is deployed.

**Fix.** The start and the terms are read again after each transaction. A rewind during the roster is followed. One during the contract's own transaction fails the command, which names the useless contract.
If the last read gets no answer, the command ends with status 5, and names the contract too.

**Cost.** Two more reads. No command can see a rewind after its own end: `rollup settle` reports that.

**Test.** `a_rewind_during_a_deployment_is_followed_or_fails_it`.
