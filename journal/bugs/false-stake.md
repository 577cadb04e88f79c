# One coordinator made a daemon stake more than its target

**How it showed.** A gateway said that the account had no stake, and the daemon staked its whole target again. It could
do so at each review, until the balance was gone.

**Cause.** The amount was worked out from one coordinator's view of the account.

**Fix.** Before it signs, the daemon has a majority confirm the stake and the nonce that it read. If they differ, it
reads them again elsewhere.

**Cost.** One more call to a majority for each top-up, and none while the stake is at its target.

**Test.** `one_coordinator_cannot_make_a_daemon_stake_more_than_its_target`
