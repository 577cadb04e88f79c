# The check's seeds miss a planted bug that names them

**Open.** It is a gap in the tests, and no known fault of the product. It fails `cargo xtask mutants`, and so the release's check.

**How it showed.** On `ba59ba47`, `silence-is-consent` survived all 40 seeds from 30000000. `simulated stamps` catches it.

**Probable cause.** Few seeds meet it. For 0.3.0 the first was 30000028, and any change of timing draws the runs anew. Five more CPU-minutes from 30000040 found none.

**What would mend it.** Restore seeds that more often cut the restored machines off from the rest. Dropping the simulation from the bug's file would only hide the gap.

**Six trials were stopped before their end,** and may be misses too.

| planted bug | instrument | CPU without a catch | caught in that run by |
|---|---|---|---|
| `staller-is-forgotten` | seeds from 0 | 24 minutes | the fuzzer and a story. These seeds do not check stakes, so it now names those from 60000000, [which catch it](jam-between-glances.md) |
| `artifact-only-in-store` | seeds from 130000000 | 10 minutes | a story |
| `lacks-the-latest-sheet` | seeds from 300000000 | 7 minutes | a story |
| `later-era-ignored` | seeds from 30000000 | 6 minutes | **nothing**, since it names no other |
| `span-excused-by-its-top` | `market` | 2 minutes | **nothing**, since it names no other |
| `trial-for-the-unwilling` | `market` | 2 minutes | the fuzzer |
