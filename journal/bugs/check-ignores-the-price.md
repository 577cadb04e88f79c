# `rollup check` counts the balance at a price that has since risen

**Found by** an independent model, testing the core. **It is open.**

**How it showed.** The price went from 1,000 to 1,600. The check ended with 0, and said that the balance pays for 10 more batches. The seventh got `insufficient_funds`. The metric `funded_batches` has the same figure.

**Cause,** from reading. `present_cost` in `cli/commands/rollup/health.rs` rescales the last fee for amendments, and not for the posted price.

**A fix to try.** Scale by a quote's price.

**Test.** The case `check_ignores_the_price`, of the group `open`.
