# A batch that was abandoned at once kept an eighth of the fleet idle

**Found by** an independent model, testing the market's limits.

**How it showed.** Eight servers worked off a backlog. A stranger submitted one tight batch of 64 long leaves, whose witnesses never came, and abandoned it. For minutes afterwards a server stayed idle, and no prover had been paid.

**Cause.** A batch earned its rollup's headroom and standby as it was accepted, for 30 times the work that it *declared*.

**Fix.** Only a lease that wins earns them (`Burst::earn` in `scheduler/src/shares.rs`). To end them at an abandon would not do: a batch can as well wait for its witnesses, and be replaced in each window.
A new batch takes over what its rollup has earned, for at most its own window, and for less if it needs more. So a small batch that was proved buys nothing for a large one that is not.

**Cost.** A rollup's first batch has no headroom until its first proof, and its second has less time to gather servers.

**Tests.** In `scheduler/tests/spans/standby.rs`: `a_batch_of_which_nothing_is_proved_keeps_no_slot_free_whether_or_not_it_is_abandoned` and `a_small_batch_that_was_proved_buys_no_standby_for_a_large_one_that_is_not`.
