# Beside a backlog, a block fell into dozens of leases

**Found by** an independent model, testing `half-the-cost.toml` [on separate machines](../late-at-full-size.md).

**How it showed.** In the outage 4 of 60 blocks were on time, and 16 roots began on a notice. After a site was cut off, one block took 127 leases and 50 s.

**Cause.** Standby was open to a rollup that was short of time, which in a backlog the largest always is. It counted slots that long spans still held, and a half-full server could relieve an idle one.
It kept no slots for copies unless a block's *single* jobs had no room for a stall. And a copy that won a block's first row voided the notice of its crown.

**Fix.** [Sturdier standby](../early-blocks.md), and the notice goes to the winner.

**Cost.** More servers idle for tight batches, though still at most an eighth of the fleet, and a late rollup can no longer take them.

**Tests.** In `scheduler/tests/spans/standby.rs`: `a_block_stays_whole_and_starts_at_once_beside_a_rollup_that_is_late` and `the_notice_of_a_crown_goes_to_the_copy_that_wins_its_first_row`.
