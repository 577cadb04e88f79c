# `rollup deploy --from N` pins an orphan if the rollup rewinds meanwhile

**Found by** an independent model, testing the fixes of repeats and of the settler. **It is open.**

**How it showed.** Batch N rewound while the roster waited for finality. The contract got the left fork's state, and the command ended with 0. That costs gas and another deployment.

**Cause,** from reading. `relay/deploy.rs` reads the start before the roster is deployed.

**A fix to try.** Read it afterwards, and check it at the end.

**Test.** The case `deploy_after_the_rewind`, of the group `open`.
