# Jobs started on machines that could not finish in time

**How it showed.** With a few fast machines among many slow ones, up to 37 of 90 batches were late:
`scenarios/late/gpus-and-cpus-*.toml`.

**Cause.** Placement did not look at the deadline. A job took a slow machine whenever the fast ones seemed busy, and so
did a trial. One job took four fast copies before the next got one.

**Fix.** While far faster machines are at work, no job starts on one that would make its batch late. No trial is made
that the deadline cannot afford. Every job on a slow machine gets one fast copy before any gets a second. This is a
partial cure: see the tests that are expected to fail.

**Cost.** Slow machines get less work from tight windows.

**Test.** `sim::tests::late::gpus_and_cpus_*`.
