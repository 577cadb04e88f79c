# A rollup that had changed its terms took its neighbours' checks

**Found by** an independent model, testing pairs of features.

**How it showed.** A rollup came to a backend with costly checks by `set-terms`. Its flood then made a rollup with cheap checks late.

**Cause.** [The sharing of checks](costly-neighbour.md) charged each offer by the declaration of the rollup's registration.

**Fix.** It charges by the declaration of the offer's own batch, as booking and fees do.

**Cost.** None.

**Test.** `nor_does_one_whose_checks_were_costly_only_under_its_batch_s_own_terms`.
