# A provider's refusals raised the tip to the cap

**Fixed.** Found by an independent model, testing behind a proxy that played real providers.

**How it showed.** For 75 blocks the provider answered reads, and refused sends with HTTP 503. The next transaction paid 200 gwei for gas that cost 2, and the settler had said all the while that it worked.

**The cause.** Every error was taken for a dearer rival in the pool, and waiting alone added a quarter every three blocks.

**The fix.** A refusal that is not about price is no offer, and fails the look. Waiting leads to at most three times the going tip. Only a rival that the pool shows, or a base fee above the offer, leads further. [The decision](../bad-providers.md) has the options.

**What it cost.** A command whose sends are refused for longer than its patience ends with status 5, where it waited for ever. A node that names too low a going tip is outbid only threefold.

Tests: `transactions_that_reach_no_pool_do_not_drive_the_tip_up`, `only_a_rival_takes_the_tip_over_three_times_the_going_one`.
