# One way to give history up

## The problem

Release 0.3.0 had four ways to end a restore that lost writes: just start the nodes, start them with `--trust-disk`, overrule the lost change of members, or sign a rollback.
Only the last left a sign, and the runbook took four sections to say which was for what. The other three use Raft's terms again, so a disk of the lost history looks like a
long follower of the new one. One such node [served the lost ledger](bugs/history-of-a-dead-log.md). Overruling had [three](bugs/overruled-change-stops-members.md)
[open](bugs/founders-anchor-heeds-an-overruled-change.md) [stops](bugs/overruling-on-the-earlier-release.md), and a rollback without `--to` had [another](bugs/rollback-keeps-the-lost-change.md).

The missing state was the name of the history that a disk belongs to. [Recovery](../docs/recovery.md#generations) has the rules that came of it.

## The options

| question | option | verdict |
|---|---|---|
| What names a history? | A new network id, as etcd gives a restore | It voids stored evidence, clients' notes and the stores' prefixes |
| | The last skip of serials in the anchor | A rollback of 0.3.0 made the same skip and marked no disk, so an upgrade would set every disk aside |
| | **A signed file, beside the anchor and in the data** | Chosen. A network without one sends and stores what it did before |
| Which disks enter? | Every disk on which the command is run | A member that comes late brings the lost history in, with terms that are in use again |
| | Only one, as in etcd | Safe, but the others hold open batches' proofs, and would copy all of history again |
| | Those of the signers | Two copies of the file can have different signers, and both a majority |
| | **Those whose logs end no later than a signed position** | Chosen. By Raft's leader completeness, the longer log has all that they have committed |
| Who finds the newest backup? | The operators, and the command refuses on a newer disk | Nodes that are stopped in turn always differ, so nearly every first try would fail |
| | **A newer disk begins the file again** | Chosen. The default loses least, and `--set-aside` says otherwise |
| How is the backup's era found? | Decode the snapshot and the log | No release can decode another's snapshot |
| | **Seek each era's last signatures in the bytes** | Chosen. It holds for every layout |
| How long may empty disks be a majority? | Until the generation's change is in the anchor | That can take hours of catching up, in which one wiped disk and one absent member would lose writes |
| | **Until this node's gate has opened, and only under a seal** | Chosen. It costs the command again after a restart in the first seconds |
| Does a member that was away need its operator? | Always | Then a lost disk and a new machine need one too, on any network that was ever rolled back |
| | **Only if too few of those it trusts have signed** | Chosen. Data is renamed and never deleted, so a mistake loses nothing |

## What it costs

- The command needs a stopped node, since the end of its log must stand still.
- A disk that is set aside keeps its space until the operator deletes it.
- A newcomer, or a new machine, starts once more within its process when it is shown the generation.
- After a start, a node whose snapshot is older than its anchor serves up to 0.2 s later.
- Earlier releases know no fence. A generation that begins on their data has none, and an older disk there must hear from every member, since those releases would not wait for the newest.

## What could not be deleted

The checks of history's lineage stay, with their distrust of what a node had before a snapshot. A history store keeps the lost volumes, since a bucket is not renamed with the disk.
And a restore that an operator ends with `resume`, or that an earlier release made, has no generation. `anchor.overruled` is still read, and no longer written or asked for.

## Wrong guesses

- That the command could mark the disk. A file that is begun again would then find the marked disk to be of a later generation, and so the newest. The node's start marks it.
- That a node's watermark could stay. Two members that had only lagged would then elect a leader without the newest backup.
- That a generation with no fence could still be shown to silent members. Those who joined under the earlier release have sound data and no mark, and would all have set it aside at the next switch.
- That the longest log can always lead. A leaver's may give it no vote, and the rest then waited for ever for an entry that only it had (seed 160000007). Such a disk is no origin.
- That it was enough to raise each floor to the backup's end. A node that had heard only older disks took an incarnation that the newest had seen, and was then stopped as restored (seeds 160001025 and 160001037). It now waits for that answer.
- That a disk with no mark is of the first generation. A later rollback then took a marked founder's older backup for newer than a newcomer's. The last skip of serials in the data now counts too.
- That removing overruling was only a deletion. Nodes with restored data and kept anchors served before any rival change, and with overruling gone would have made one that no anchor can follow. They now stop.

## Rare cases for an operator

As of release 0.4.0. [The runbook](../docs/runbook.md#roll-back) has the usual steps.

| if | then |
|---|---|
| A member was away, or is restored from the lost history later | Start it. It moves its data to `data/set-aside-N`, and catches up. Delete that folder once the node is whole |
| Such a member goes on waiting | Too few of those whom it trusts have signed. Stop it, and run the command there with `--set-aside`, on a copy of a member's `anchor.generation.toml` |
| A member stays away, and the others stay `repairing` | They serve, but it may have a proof that they lack. Start it, or [remove it](../docs/runbook.md#replace-add-or-remove-a-node) |
| A node restarts before the rollback is complete, and then waits | Stop it, and run the command there again |
| Several machines have new addresses | List those under `[peers]` in each `node.toml`. Afterwards [move the nodes](../docs/guides/coordinator.md#replace-one) |
| The backup is from the middle of a change of members | Its newcomers take part too |
| The backup is from before [an upgrade](../docs/runbook.md#upgrade), or from the seconds after its switch | The nodes may run the earlier release: then upgrade again. Start every member. One that took no part must first run the command with `--set-aside` |

## The rules in full

A [rollback](../docs/runbook.md#roll-back) gives up all that came after a backup, on purpose. The network then uses Raft's terms again, so a log alone cannot show whether it is of the lost history or the new one.
Each rollback therefore starts a *generation* (`protocol/generation.rs`).
A majority of the backup's members sign its serial, which is the time in milliseconds, and the end of the newest backup's log.

| rule | why |
|---|---|
| Each data directory names its generation. A disk from the backup's generation enters if its log ends no later than the backup's. Any other is set aside whole | All that such a disk has committed is in the backup |
| No answers give a floor unless they reach the backup's end | No leader lacks an entry of it, whoever starts first |
| On its operator's word, a node passes the gate once with a bare majority, empty disks included | It has promised nothing in this generation |
| Messages carry the generation's digest, and only proofs pass between two generations | A member that was away cannot vote with its lost history |
| Members show the generation to those that are silent. A node enters it unasked if it has signed it, or most of its anchor has, or its anchor has it already | Removed keys cannot roll a node back |
| The nodes agree on a change that keeps the members and takes the generation's serial | It voids every lost change, and excuses the open leases |
| From 0.5.0 on, each reading names its generation, and a majority's first ones excuse the leases too | [That change may have to wait](bugs/rollback-in-a-rotation-slashed.md) |

A history store keeps the lost history's volumes, and a node leaves out those that are not on its log's chain (`coordinator/storage/history/lineage.rs`).
Earlier releases know of no generations. So one that begins on their data has no digest in its messages, and is shown to nobody: each operator installs it.
