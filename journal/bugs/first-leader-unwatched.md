# A node that started on an empty disk does not help to replace its first leader

**How it showed.** In a seed of the simulation, two founders of five members refused a censoring leader, and the two
newcomers went on following it. It kept its majority, and the two founders were out of service for a minute.

**Cause.** A node looked up its leader's address once in each term. On an empty disk it hears from the leader before its
log has the members, so it found none, and never watched that leader. It sent no pings, and refused no appends, though
it told the others that it complained. So a deaf or censoring leader stayed.

**Fix.** The watch begins when the leader and its address are both known (`consensus/src/peers/complaints.rs`).

**Cost.** None.

**Test.** `a_censor_is_replaced_by_nodes_that_heard_from_it_before_they_knew_the_members`
