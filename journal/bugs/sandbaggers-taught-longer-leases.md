# A fast minority that held its proofs back made most batches late

**How it showed.** In `scenarios/late/gang-sandbags-*.toml`, up to 84 of 120 batches were late and the gang lost no
stake. In one run, 14 were not final after 4.6 hours.

**Cause.** Every late proof raised its rollup's correction, with no limit. That put due times off, so the next and later
proof was on time.

**Fix.** Only winning proofs teach the correction, and it is at most `most_correction`, 4.

**Cost.** Work that is understated by more than 4 times is not fully learnt. Its jobs are raced, and get their time
[from longer leases](harder-job-never-got-the-time.md).

**Test.** `sim::tests::late::gang_sandbags_*`.
