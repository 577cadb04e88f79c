# A rule of the market could change without its version, and an upgrade then stopped replicas

**How it showed.** By reading. Old and new programs with the same `VERSION` run side by side in an upgrade. If they make different things of one
command, those in the minority diverge and stop.

**Cause.** Raising `VERSION` was left to memory.

**Fix.** `testing/fuzz/rules.toml` pins a digest of every answer, event and final state in 128 fixed runs of the market's fuzzer to the version. A test fails
when either changes. `cargo xtask rules` records the digest anew, and refuses unless the version has been raised. A change to the fuzzer's own moves
changes the commands too. Only then does `cargo xtask rules --same` record it under the same version, on its author's word.

A rule that none of those runs reaches can still change unnoticed, so give a new rule a move in the fuzzer. We did not keep the commands in a
file instead, as that would add megabytes to the repository with each version.

**Cost.** None at run time.

**Test.** `the_market_s_rules_have_not_changed_without_its_version`, `other_outcomes_are_recorded_only_under_a_higher_version_or_for_other_commands`
