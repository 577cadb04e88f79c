# A removed key can name a stranger to a node that is cut off, and the stranger can then stop the network

**How it showed.** Found by reading, and then played in a test. One of five members was removed while another was cut off. The removed key
[led that node](bug-thief-outlasts-the-cut.md), and sent it one entry that made a stranger a voter. Back in touch, the node heard of the removal and shut the removed key out.
But it followed the stranger, whose heartbeats had ever higher terms. The three sound members took those terms from it, and did not serve for the 30 s that this went on.

**Cause.** A node admits the voters in its own log, committed or not (`peers/roster.rs`), and lets them lead (`Terms::is_known_voter` in consensus). An anchor shuts out only those
whom it shows as removed. The true leader would overwrite the entry, but the stranger deposes it first.

**Fix.** None yet. Until then, stop that node, and start it on an empty disk with its anchor. A fix could drop the voters of an entry as soon as an anchor shows that the entry's leader
was removed before it, unless an anchor names them too. Or a node could let only those lead whom a chain of signatures has made voters. The second is simpler,
but must still let a newcomer that alone holds its promotion stand for election.

**Test.** `keys_that_a_removed_key_has_named_are_shut_out_with_it`, which is expected to fail.
