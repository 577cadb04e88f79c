# A node stopped because its key had "been started elsewhere", though it had not

**How it showed.** By reading, and then in a test. A node died twice while it told the others of a new incarnation, and only one
had heard. It was wiped, and rejoined while that one was down. When that one returned, the node stopped.

**Cause.** Each start took a number above the last, even if few knew the last. So a minority could hold a number that was two
above the majority's, and so above that of the next start.

**Fix.** A start first announces the highest incarnation that it has heard of, and only then takes the next.

**Cost.** One more round trip, and only after a start that died in this way.

**Test.** `starts_that_died_after_telling_one_node_do_not_stop_a_later_run`.
