# Stake that left in parts was locked again, or staked again

**Found by** an independent model, testing daily use. **A part of it is open.**

**How it showed.** 2,000,000 had waited out the delay. One more unit was unbonded, and all of it was locked for another delay. And a daemon with the file of `prover init` staked again, within seconds, whatever its owner unbonded.

**Cause.** An account has one `withdrawable_at`. The daemon could not tell an unbonding from a slash.

**Fix.** `stake unbond` refuses with `withdraw_first` while a part is ready, and says so if it begins an earlier part's delay again.
A running daemon lowers its target by what is unbonded out of it, on a majority's word, until the owner stakes again (`stake_target.rs`).

**What remains.** The market still has one delay for an account, so an order through the API locks what was ready. A delay for each part needs a new stored field, and was not tried.
A daemon that is started again tops the stake up to its `stake`, since it cannot know whether that is a new wish.

**Tests.** `a_part_of_the_stake_that_leaves_is_neither_locked_nor_staked_again` and `it_falls_with_an_unbonding_and_not_with_a_slash`. The script was `leaving_in_parts`.
