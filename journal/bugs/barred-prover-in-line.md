# A barred prover was told that it was in line

**How we knew.** An independent model, testing the market's features in pairs, sent a false batch. All three daemons objected, and `prover status` told each that it was in line.

**Cause.** The outlook looked at capabilities and conditions, and not at bars.

**Fix.** It asks the scheduler about each rollup's oldest open batch. A machine that is barred from all that it would take has `no_demand`, and the explanation names its objections.
A new outlook would have shown as `unknown` in older clients.

**Cost.** A report lists one batch for every rollup with a backlog, where it stopped at a few.

**Test.** `an_objector_is_in_line_only_while_some_open_batch_does_not_bar_it`
