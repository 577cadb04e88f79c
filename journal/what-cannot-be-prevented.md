# The losses and wrong answers that nothing inside can prevent

Each row gives two runs in which the node or client that must decide has the same state, and gets the same bytes. It must go on in the first, so no rule can stop it in the second.
[The limits](../docs/outside-the-model.md) have a line for each. [An earlier entry](restore-limits.md) has three more such pairs.

## Restores

| it must go on when | so it also goes on when | what narrows it |
|---|---|---|
| The power of all members fails for ten minutes | Images of all their disks, ten minutes old, are restored. Removed members' images count, and so do older ones on machines that take their time from the disk | [The hour](old-disks-expire.md). A client that has seen a later write refuses them |
| Member A dies, just as B returns from ten minutes away and C from a pause | C is restored with its memory, from before the writes that only A and C had | B must have been away since the snapshot, for under an hour. A's first message stops C |
| A majority of virtual machines is paused and resumed | They are resumed from snapshots, with their memory and their clocks | The same client |
| An operator says `resume` after a long outage | An operator says it of a backup | Half of the operators must say it |
| Release 0.3.0 starts on its own files | A backup brings back that program | Nothing in a later release runs there |

We looked for more in the second row. To have a third member confirm each majority would stop the network whenever one of three is down.
A hypervisor's generation id is outside the node's state, but a checkpoint of a process changes none, and not every hypervisor has one.
Only a witness outside the network, which every start must ask, would close these rows. It would also stop every start while it is out of reach.

## Lost copies

| case | why nothing can be done |
|---|---|
| A majority of disks is old or empty at once, or more than `old_disks`, or one under `--trust-disk`, or a majority loses its workers' disks | A write is acknowledged once a majority has it. No copy need be left |
| Every other copy of an open batch's blob is lost, and the members remove its last holder while that is cut off | A holder that is cut off sends what a dead one sends. A dead member must be removable, and a majority has agreed to the removal during that silence. The operator still has the batch |
| Release 0.2.0 made a batch final whose proof nobody has | The bytes are gone. Since 0.3.0 a batch is final only once a majority has synced its proof |
| A worker's revocation is lost when every coordinator is restored in turn, each out of the others' reach | Every copy is gone. Revocations are files and not entries of the log, since a node links its workers before it has a log. In the log they would be lost by the same restores |

## Answers

| case | why nothing can be done |
|---|---|
| Whoever saw a refused request sends it again before it expires, and it then applies | Those are the bytes of the signer's own second try. To remember refusals would let anybody fill the state for free. The SDK calls such a request unsettled until it expires, which is true |
| For a request from before 0.3.0, a stranger can get the receipt, and an expired give-back is called `applied` | Those records name no signer and no outcome. Nothing changes by the answer. A filter of revoked keys, being bounded, can likewise pass a stranger's key |
| The audit of 0.1.0 cannot judge newer features | It is a released program. It says so, and exits with 3 |
| Stolen keys of a former majority mislead a client that knows no later era, or a restored node | They sign what their owners could have signed, in a network that never changed |
| A member lies inside Raft, or to a prover that skips the daemon's checks | To survive a liar takes more than two thirds of the members for each write. Five could then lose only one |
| A majority's clocks are wrong, or a backend is unsound | Each is the only judge of its matter |
