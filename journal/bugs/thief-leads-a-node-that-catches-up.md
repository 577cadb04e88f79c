# A node that was cut off while it caught up followed a key that was removed meanwhile

**How it showed.** In seed 9001608 of the simulation, as the seeds were dealt then. Node 0 lost its log, got its boot gate's answers, and was cut off before any leader had reached it.
The members then removed it, and later node 3. A thief with node 3's key sent it entries, and it named that key as its leader. The run stops there,
so it does not show whether the node would have applied them.

**Cause.** By the trace, the gate's answers were true when they were given, and a node that catches up must take a leader's entries. It could hear of no removal after that.
This is [the limit of a node that is cut off](thief-outlasts-the-cut.md), one step earlier than the check allows it. The check is unchanged.

**Fix.** A node that is behind its gate takes entries and snapshots only while a majority goes on confirming its anchor (`consensus/gate/forgotten.rs`). It asks every second or two.

| option | verdict |
|---|---|
| Refuse such a request at once | Not built. On a thin line the request itself delays the confirmations, so every long append would be refused. It waits up to 3 s instead |
| Demand a majority of the *others*, as the gate does at first | Not built. If one of three died while another caught up, the network would stop until a person acted |

**Cost.** A node stops catching up while only a minority is in its reach.

**What remains.** The node counts itself. So among three members, it and the thief are a majority, as they are for a node that is past its gate.

**Test.** `a_node_that_has_yet_to_catch_up_follows_no_removed_key`, in `crates/coordinator/tests/simulated/removed_keys.rs`.
At first the test replayed the seed. Every change to a node deals the seeds anew, and that seed soon stopped showing the bug. So the test now stages each step:
a node on an empty disk gets its gate's answers but no entries, is cut off while another member is removed, and then hears only the thief of that member's key.
The node itself need not be removed, as it was in the seed.

At `c9f83217`, seed 32000219 broke `one_history`. A node that had missed two changes followed a stolen, removed key, and then called its own log a fork. It looks like this bug, but was not traced further.
