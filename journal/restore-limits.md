# Three restores that no proof of a change can stop

A restored node stops when it is [shown the change that it forgot](bug-restored-anchors-fork.md). Three cases escape that. For each we give two runs in which a node has the
same state and gets the same bytes. It must serve in one, so no rule can make it stop in the other.

## A process that is resumed while it runs

| run | what happened | the founder must |
|---|---|---|
| A | A snapshot is taken of a sole founder, with its memory and its clocks. A client calls a millisecond later | answer |
| B | The founder grows to three. The snapshot is resumed, and the same call comes a millisecond later | not answer |

The founder knows nobody whom it could ask. The runs differ only when a newcomer's introduction arrives, which takes up to 3 s.

| option | verdict |
|---|---|
| Hold every answer for 3 s after its request | The only complete fix. A claim and a delivery at each of nine levels would add 54 s to every batch |
| Listen again when the wall clock jumps | Not built. A resumed machine has its old clock until its time service steps it, which is rarely within the half second between two introductions |
| Ask the hypervisor, through a VM generation id | Not built. It is outside the node's state, but a checkpoint of a process changes none, and neither does a hypervisor that lacks the device |

So the runbook says to boot a restored machine.

## A rival change whose members are mostly new

| run | what happened | nodes 3 and 4 must |
|---|---|---|
| A | Founder 0 grows to {0, 3, 4}. Its key is stolen, and the thief signs a change to {0, 1, 2}, with two keys of its own | serve, since one key must not stop a network |
| B | Founder 0 grows to {0, 1, 2}, is restored out of everybody's reach, and grows to {0, 3, 4} | stop |

Every signature in the lost history of B is by key 0, 1 or 2, and the thief of A has all three. So it can show whatever nodes 1 and 2 can, including their whole log.
To judge a proof against the era where the branches part would stop B. It would also let a founder's key stop the network for ever, even after its removal.

What can be done is done. The signers stop, report a fork and [relay the proof](bug-proof-not-relayed.md), which stops all the rest if the signers are a majority.
Clients that saw the lost change refuse the rival. Test: `a_lost_change_that_a_minority_of_a_rival_endorsed_stops_only_its_signers`.

## The same change, completed twice

| run | what happened | the founders must |
|---|---|---|
| A | Three founders have logged the promotion of two newcomers, and no anchor has it yet. The power fails. The founders start alone and complete the change. A newcomer then shows the promotion | serve |
| B | The founders are backed up at that moment. The five go on. The founders are restored, start alone and complete the change. A newcomer then shows the promotion | stop |

The promotion was signed before the runs part, so it is the same bytes in both, whatever an endorsement covers.

**This case is outside the fault model.** A change completes only when a majority of its new members have the log that promotes them. So in B a majority of the *present* members has old or
empty disks, which may lose data with no change of members too. A restored minority cannot complete the change again:
`a_founder_from_any_moment_of_a_change_serves_nothing_old_once_it_is_reached` tries a backup from every tenth of a second.

| option | verdict |
|---|---|
| Sign the log's position, or a boot id, into each endorsement | Not built. It misses the backup above, and what is signed for a change is frozen |
| Have the boot gate wait for learners | It stops A too: [a dead newcomer would block every cold start](bug-cold-start-waits-for-newcomer.md) |
| Stop a majority when a minority's log contradicts its own | One liar could then stop a network. Consensus reports that fork, and the operator chooses a side |
| Show the founders their own signed readings from the lost history | Not built. It could tell B from A, but it is no proof of a change: it would be a new guarantee against a majority of old disks |
