# One coordinator that lies can save a staller's bond, when another reboots or the members change

**How it showed.** Found by reading, and then played in a test. One of three coordinators told a node that had rebooted that it had a proof for a staller's lease.
Then it fell silent, and the lease was excused. Without the lie it was slashed. It is the same when the members change, since all of them inquire then.

**Cause.** An answer to an inquiry (`chores/inquiry.rs`) lists leases and digests, and nothing that a prover has signed. The node that asks logs a
[doubt](bug-forgery-unchecked-after-a-restart.md) for each, which lasts until the liar has spoken. So one machine's word takes away another's vote, and the staller need not know of it.

**Fix.** None yet. An answer should carry the prover's signed request, and a node should doubt only where that signature holds. That changes the peers' protocol.
A liar that works with the staller could still show a request for junk. To close that too, the node that asks must fetch and check the proof.

**Test.** `a_staller_is_slashed_though_a_coordinator_lies_to_one_that_has_rebooted` and
`a_staller_is_slashed_though_a_coordinator_lies_while_the_members_change`, which are expected to fail.
