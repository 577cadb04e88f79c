# A transfer to the bridge's or the token's address lost the money

**Found by** an independent model, testing daily use. [A review](../bridge-review.md) had noted it as a limit.

**How it showed.** `wallet transfer` took both addresses, which `status` prints, and said "Paid". A cash-out and `wallet deposit` refuse them.

**The cause.** Only a cash-out asked the bridge whether an address can be paid.

**The fix.** On a network with a bridge, a transfer to the bridge, its token, the zero address or `0x…dEaD` is refused as `unpayable`. No other order names who gets money: rewards and refunds go to an account that has signed.

**What cannot be fixed.** The contract takes a deposit for the token's or the dead address from anybody who calls it directly. The market must credit that, or no sheet would add up, and an inflow does not say who paid.
What a network of 0.4.0 holds at those addresses stays there too, since the state does not say who sent it. Neither holds up a sheet or an escape.

**What it cost.** A program that burnt money by such a transfer is now refused.

Tests: `no_transfer_goes_where_it_could_never_be_cashed_out`, `a_balance_that_nobody_can_spend_holds_up_no_sheet_and_no_escape`.
