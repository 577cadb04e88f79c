# The list of batches at risk left out one that waited for another proof system

**Found by** an independent model, testing [the fix for estimates](quote-ignores-former-system.md).

**How it showed.** A batch with a window of a minute was behind ten minutes of work in the rollup's former system. `GetBatch` put it 539 s past its deadline, and the list was empty.

**Cause.** The list estimates all of a rollup's batches in one pass of its own. That pass still went system by system.

**Fix.** It merges the systems' batches in the rollup's order. Each batch waits for the latest open one of each other system, as in `GetBatch`.
One `GetBatch` for each batch would have cost the square of the backlog.

**Cost.** One look at each of the rollup's systems for each batch.

**Test.** `a_batch_that_only_another_system_s_batch_makes_late_is_listed_as_at_risk`, in which the rollup also moves back.
