# `rollup check` counts the balance at a price that has since risen

**Found by** an independent model, testing the core.

**How it showed.** The price went from 1,000 to 1,600. The check ended with 0, and said that the balance pays for 10 more batches. The seventh got `insufficient_funds`. The metric `funded_batches` has the same figure.

**Cause.** `present_cost` in `cli/commands/rollup/health.rs` rescales the last fee for amendments, and not for the posted price.

**Fix.** The escrow comes from a quote for the latest batch's tree and work. A rollup's view now gives that work, which the market had all along. Only the handling fee is still scaled.
A record has neither its work nor its price, so nothing could be scaled by the price. A quote for the rollup's usual work would be wrong for a batch that declares its own.

**Cost.** One more read, and two fields in the API. The mean leaf stands for all, which is too cheap if some are under the least that a job is billed as.

**Test.** `a_balance_is_counted_at_the_price_that_the_load_has_set`.
