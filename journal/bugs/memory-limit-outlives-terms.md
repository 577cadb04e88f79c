# A daemon's limit on memory outlived a change of terms

**Found by** an independent model, testing the market's features in pairs.

**How it showed.** A rollup's jobs ran out of memory. Its operator moved to terms that every machine could prove, and the next batch was shown as failing for an hour.

**Cause.** The limit was kept by rollup, from when a rollup's proof system could not change.

**Fix.** It is kept by rollup, proof system and settings.

**Test.** `two_failed_jobs_rule_out_as_much_work_of_their_kind_for_an_hour`.
