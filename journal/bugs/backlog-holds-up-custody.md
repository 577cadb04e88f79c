# One rollup's proved backlog held up every other rollup's finality

**Found by** an independent model, testing the core.

**How it showed.** A rollup's oldest batch waited for a witness while 1,499 later ones were proved. When it came, another rollup's batches took up to 16 s from proved to final, where 0.3 s is usual.
With round trips of 150 ms and windows of 10 s, 7 of 40 were late beside an idle fleet.

**Cause.** Custody, which is new in 0.3.0, has 16 turns, and gave them in the order of asking.

**Fix.** Only one batch of each rollup is in the queue, so the turns go round the rollups. A rollup that is alone still gets all 16.

**Test.** `a_batch_does_not_wait_for_the_custody_of_another_rollup_s_backlog`.
