# A rebooted node never rejoined beside one dead member and one very slow one

**How it showed.** In a seeded run the cluster served, and one rebooted node stayed behind its gate for good.

**Cause.** With a member dead, the only way through the gate is an entry that the leader commits without this node. That
commit needed the slow member, whose syncs took 3 s. The gate gave up on each request after 2.5 s, and asked afresh.

**Fix.** A request stays open for a minute, while the gate tries its other ways and asks again. Any entry that was asked
for since the start will do (`gate/barrier.rs`).

**Cost.** None.

**Test.** `a_rebooted_node_rejoins_beside_a_dead_member_and_a_very_slow_one`
