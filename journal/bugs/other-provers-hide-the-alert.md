# Provers of another proof system kept `CoppiceNoProvers` silent

**Found by** an independent model, testing the metrics and alerts against the ledger.

**How it showed.** No prover could take the network's only job, and no alert fired in 90 s.

**Cause.** The alert's gauge counted all provers together.

**Fix.** `coppice_lacks_provers` says, for each rollup, whether no machine would take its oldest open batch. It asks the scheduler, so it also covers capabilities, refusals and floors.

**Cost.** One more estimate for each of at most 200 rollups in a scrape. A rollup that every prover refuses now raises the alert.

**Test.** `the_metrics_show_a_batch_that_no_prover_in_service_would_take`, and `deploy/prometheus/alerts-test.yml`.
