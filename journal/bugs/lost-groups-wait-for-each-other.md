# Nodes that had each lost a group waited for one another

**Found by** an independent model, reading the history store while it tested it.

**How it showed.** Three stores each lose one group, of different history. Every page still has two copies, but all three nodes stay `repairing` for good.

**Cause.** A node dropped a lost group from its catalog, and then copied the gap. So it first wanted a peer with no damage at all. That peer's word was also the only evidence on which the group went.

**Fix.** The order is turned round. The node stores the group's pages again, one volume in each round, from any peer that has them. Only then do the new volumes take the group's place.

**Cost.** The progress is in memory, so a restart begins that group anew.

**Test.** `nodes_that_have_each_lost_a_different_group_mend_one_another`.
