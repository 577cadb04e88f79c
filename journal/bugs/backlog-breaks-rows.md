# A backlog broke rows up, and that kept the backlog

**Found by** an independent model, testing `half-the-cost.toml` on 34 machines.

**How it showed.** With a region lost and the fleet at 60% load, 49% of the largest rollup's batches were on time. Offers rose from 68 to 198 a second. After one site was cut off for 45 s, the backlog grew with every prover present.

**Cause.** Each lease was shaped by itself. In a full fleet the room for short windows forbade long spans, and any idle home or gap took a piece of a fresh row. Small leases hold more slots for a leaf, and their proofs slow every delivery.

**The fix.** [A crowded fleet keeps its rows whole](../rows.md). That entry has the figures, and what it costs. The price of a backlog is gone.

**Tests.** `the_target_s_largest_rollup_is_in_time_while_a_region_is_lost`, which was expected to fail, and `crates/scheduler/tests/spans/rows.rs`.
