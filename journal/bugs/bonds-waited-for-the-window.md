# One unprovable batch with a long window tied up the fleet's stake

**How it showed.** With a window of 30 days, 99 of 100 provers were short of stake after three hours, and 48 batches of
another rollup were late.

**Cause.** The bond of a late give-back waited for one window, which the operator chooses.

**Fix.** It waits for ten minutes or twice the time to due, whichever is longer, and never more than the window. A late
give-back has held its slot for a quarter of the time to due, so a slot has few bonds waiting.

**Cost.** A prover that gives back a sound job goes free if nobody proves it in that time.

**Test.** `a_poisoned_batch_with_a_long_window_costs_no_other_batch_its_deadline`.
