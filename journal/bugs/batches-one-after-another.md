# A rollup's batches were accepted one after another, so it could not catch up

**Found by** an independent model, testing `half-the-cost.toml` at full size on separate machines.

**How it showed.** When the others had stopped sealing, `giant` needed 200 s more, with two thirds of the fleet idle. It caught up at about 1.1 times its pace.

**Cause.** A coordinator refused a batch until the one before it was in the log. So each took 7.3 round trips, and the time for its 4.6 MB to cross twice.
`rollup serve` also held each request back until all witnesses of the last were stored.

**Fix.** Up to four batches are sent and vetted [side by side](../side-by-side.md), which also has the cost.

**Tests.** `side_by_side.rs` among the coordinator's simulated tests, `early_batches_take_a_quarter_at_most…`, and two in `serve/batches.rs`.
