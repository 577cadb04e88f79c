# A test of a lying coordinator failed now and then, because its own observer was lied to

**How it showed.** On a busy machine `one_coordinator_cannot_say_how_much_all_of_the_stake_is` ended by reading the stake that its liar makes up, though the command had done right.

**Cause.** The test's own client was given the nodes' true addresses. But when a node is slow, a client also asks at the published URLs, and those are the lying proxies.

**Fix.** A cluster's own clients dial the node behind each proxy (`Bypass`, in `testbed/src/proxies.rs`). The commands under test still meet the proxies, and no assertion changed.

**Cost.** None.

**Test.** `a_cluster_s_own_client_never_meets_a_proxy`
