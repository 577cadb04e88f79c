# Two members that were misled at different times made a majority

**Found by** an independent model, testing the bridge's money.

**How it showed.** Of three members, one read a false Ethereum node for 4 s, and that node was then switched off. Later a second read it. 500,000,000,000 were credited where the contract held 1,000,000,000,
and the contract refused every further sheet. With a false freeze, every order was refused for good.

**The cause.** A member's last sighting counted for ever, and a member whose read failed logged nothing.

**The fix.** A word counts only between its logging and its member's last repeat, and [a majority's must share a moment](../majority-at-once.md). That holds for inflows, the freeze, the latest sheet and the time.

**What it cost.** About a second for each deposit and each step of a sheet. A sighting has a new field, and the market's state a new shape.

Tests: `members_that_are_misled_in_turn_believe_nothing_however_each_turn_ends`, `a_member_that_is_cut_off_while_it_is_misled_adds_nothing_to_the_next`, and the market's `bridge::misled`.
