# Five answers went by a rule, a window or a time of the wrong moment

**How we knew.** An independent model, testing the market's features in pairs, showed the first on real processes, saw the second once, and found the rest by reading. Each test failed before its fix.

| what happened | cause | fix | test |
|---|---|---|---|
| A repeat of an applied `stake deposit` exited with 3 | Its default amount is `minimum_stake`, which had been amended | It is known by its id, as `unbond` and `withdraw` are | `a_deposit_of_the_minimum_stake_is_repeated_after_that_has_changed` |
| `stake withdraw --wait` exited with 3, `still_unbonding` | By reading: it compared a date with a time that it read later, and the date slips while the lease clock stands still | It reads the time first, and waits on if it is refused all the same | `a_withdrawal_waits_for_the_lease_clock_though_the_time_has_run_ahead` |
| `rollup check` said 288 batches were paid for, where 95 were | It took the latest batch's fee, from before an amendment | Each part of that fee is scaled by the change in its price | `a_balance_is_judged_by_the_prices_in_force` |
| A pending rise of `unbonding_delay` freed a late give-back's bond at once | The notice period allowed for the old delay, and the bond's last call counted back by the new | Both use the longest delay that holds before that amendment | `a_pending_rise_of_the_unbonding_delay_frees_no_waiting_bond` |
| An outage spared a lease for longer than its window allows | It read the window of the rollup's latest batch | It reads the batch's own | `that_window_is_its_batch_s_own_whatever_the_next_batch_has` |

A quote would not do for `rollup check`, since a batch's record lacks its work. It also lacks the size of its witnesses, so the handling fee is exact only without them.

**Cost.** `rollup check` and the monitor also read the rules. An amendment behind a pending rise and a pending fall of `unbonding_delay` has a longer notice period.
