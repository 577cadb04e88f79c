# A node that is cut off while it catches up follows a key that is removed meanwhile (open)

**How it showed.** In seed 9001608 of the simulation, as the seeds were dealt then. Node 0 lost its log, got its boot gate's answers, and was cut off before any leader had reached it.
The members then removed it, and later node 3. A thief with node 3's key sent it entries, and it named that key as its leader. The run stops there,
so it does not show whether the node would have applied them.

**Cause.** By the trace, the gate's answers were true when they were given, and a node that catches up must take a leader's entries. It could hear of no removal after that.
This is [the limit of a node that is cut off](thief-outlasts-the-cut.md), one step earlier than the check allows it. The check is unchanged.

**Fix.** None was tried. A node that is still behind its gate could take entries only while its members go on confirming its anchor.

**Test.** `a_node_that_has_yet_to_catch_up_follows_no_removed_key`, in `crates/coordinator/tests/simulated/removed_keys.rs`, is expected to fail.
At first the test replayed the seed. Every change to a node deals the seeds anew, and that seed soon stopped showing the bug. So the test now stages each step:
a node on an empty disk gets its gate's answers but no entries, is cut off while another member is removed, and then hears only the thief of that member's key.
The node itself need not be removed, as it was in the seed.

At `c9f83217`, seed 32000219 broke `one_history`. A node that had missed two changes followed a stolen, removed key, and then called its own log a fork. It looks like this bug, but was not traced further.
