# Machine names stayed in every node's memory for good, for nothing

**How it showed.** An account staked, announced itself, withdrew its stake, and then announced 1,023 more names. That was 129
kB of state for one order's fee, and the stake could move on to the next account.

**Cause.** Only an account's first announcement needed stake, and no machine was ever forgotten.

**Fix.** A further name needs the working stake, whether staked, unbonding or slashed. When a withdrawal leaves less, all
machines but the first are forgotten, as soon as they hold no lease (`provers/names.rs`). Their highest serial is kept, so
their announcements cannot be replayed.

That first left a running daemon idle for good if its owner withdrew and staked again, since nothing told it that it had been
forgotten. Now the order that brings the stake back ends its work stream, so it reconnects and announces itself. One that
announces while the stake is away waits for it.

**Cost.** A farm that withdraws its stake loses its machines' own tallies and paces. The account's stay.

**Test.** `an_account_with_no_stake_gets_no_new_machine_names` and
`a_farm_that_takes_its_stake_away_is_forgotten_once_it_holds_nothing`, and
`daemons_that_run_while_their_stake_is_withdrawn_all_work_again_once_it_is_back`.
