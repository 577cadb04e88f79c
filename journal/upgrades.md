# An entry is only ever applied under its own rules

**The problem.** A new layout or new rules meant founding a new network. An offline converter cannot mend that. A clean stop takes no
snapshot, and five nodes of release 0.1.0 stop at five different entries, hundreds past their snapshots. Only the old rules can apply that
tail, and no single directory knows how much of it is committed.

| option | for | against |
|---|---|---|
| Convert the snapshot offline | One program | Loses the acknowledged writes in the tail |
| Keep the old rules in the new program, behind flags | No pause | Two schedulers and two markets in one source, for good. Nothing here replays from the genesis, so that would buy nothing else |
| **Ship the old program, and change programs at one entry** | Main holds one set of rules. The same code serves every later release | Two programs to install, and a restart of every node at once |

Only the last was built. The halt at an agreed entry is Cosmos's idea, and the old program that executes the new one is TigerBeetle's.
Release 0.1.0 already stopped at that entry, the *switch*, but did not save its state there. Release 0.1.1 is 0.1.0 with that added.
`crates/coordinator/src/upgrade/mod.rs` has the protocol.

## The state crosses as CBOR

Postcard has no field names, so reading it needs every old type. CBOR names its fields, and a migration is then small steps over a tree.
A market with open batches of 128 leaves took 193 kB. Release 0.2.0 needed no step at first, and had 16 in the end.

`Rules` and `Params` have `serde(default)`, and serde ignores unknown fields elsewhere. Either would hide a forgotten step. Banning the
attribute would not catch the second. So the migrated state is encoded again, and must give the tree that it came from.

## The newest program always starts first

A member that was down at the switch is offered a snapshot that its old program cannot read.

| option | against |
|---|---|
| Set its log aside, and treat it as a lost disk | It forgets its votes, and counts as an old disk. Done on a wrong guess by a majority, it loses data |
| Ask the peers once at the start, and then choose a program | The peers may be down then. And a node that is cut off during the switch does not start again |
| **Each program executes the other when it is sent something that only the other can apply** | A laggard may change programs two or three times |

So a release can run as a full member of consensus with no market at all. It keeps its log, vote and watermark, passes over entries, and
takes no snapshot. A wiped node, a restored one and an absent one are then one case, and no file records a decision that a crash could
leave half made. That start also rewrites what a failed sync may have left in the page cache, and listens for a later era. Release 0.1.1 does neither.

The entries that a node finds on its own disk do not send it back to the old program. If they did, the two programs would execute each
other for as long as the leader offered a snapshot.

## Smaller decisions

- **The key crosses on a pipe.** The next program would otherwise ask for the keystore's password again, on every node at once, with nobody there to type it.
- **`--trust-disk` does not cross.** The operator vouched for the disk at one start, perhaps months before.
- **The file is kept until a start finds a snapshot of the new layout.** A file that fails its checksum counts as none: the log still has the switch, so the old program writes it again.
- **The consent checks its own node.** A node that still runs 0.1.0 exits at the switch. If each consent vouches for one node, a majority goes on.
- **No prompt snapshot after the switch.** A laggard that is sent old entries just runs the old program first, so nothing depends on when the log lets go of them.

## Measured

Five nodes of 0.1.0 and two of its provers, under light load, with unoptimised builds of the later releases on four cores that also ran a compiler. One run, with one node down at the switch:

| | seconds |
|---|--:|
| The longest gap between acknowledged writes, none of which was lost | 2.0 |
| Until the absent node is whole, while the log still has the switch | 5.5 |
| The same for a wiped node | 7.3 |
| Until a restored node is whole, after the log has dropped the switch | 3.8 |
| The same for a wiped node | 3.8 |

## A second switch

Each release migrates only the state of the one before it, so a network of 0.1.0 switches twice, and a node that is far behind goes down the chain of programs and up again.
One release that held every migration would also need every old market, to apply the entries between.

A trial of 0.3.0 refused a directory of 0.1.x, since it took only its own layout and the previous one. It now takes each released layout, and never raises an earlier label,
so that 0.1.0 can still come back. `coordinator upgrade` executes the previous release for the first switch, and waits for that switch's own change of members before the second.
Run at once, it then met a snapshot that was still 0.1.1's, and failed. The case `killed-from-first` showed that, and the trial now waits for a later one.
One consent for both switches would need the node to sign for its operator later, and was not built.

## A switch with 900 open batches

An independent model, testing the operator's tools, saw a pause of 65 s and ten times the memory. We repeated that on one node with release builds and batches of 256 leaves. Each row is one run, on shared cores.

| switch | pause | peak memory, before and after |
|---|--:|--:|
| 0.1.1 to 0.2.0 | at least 58 s | |
| 0.1.1 to 0.2.1, whose comparison of the two trees visits each value once | 7.8 s | |
| 0.2.1 to 0.3.0, likewise | 7.2 s | 181 MB, 1.7 GB |
| 0.2.1 to 0.3.0, which unpacks only what a step reaches | 5.0 s | 221 MB, 303 MB |

The comparison had visited each field twice at every level of maps. The memory was two trees with a value for every number and name. Release 0.2.1 keeps those trees, since its steps are 0.2.0's and reach every job.

## What remains

- Without a watermark, the switch is a reboot of every node, and needs every member. The command refuses if its own node has none and a member is down.
- Release 0.1.1 seals no blob segment, so the take-over writes its segments once more. The pause grows with the open batches' bytes.
- While 0.1.1 runs, a node has that release's faults. It hears of a later era only at its start, and only from members that have switched.
  One founder grew to three, and its machine was restored from before that. After an upgrade it forked 2 times of 2 without the listening, and rejoined 2 times
  of 2 with it. Before the upgrade it still forked 2 times of 2, since 0.1.1 offers no proof.

## A wrong guess

A replica that must not be captured first returned a snapshot that never completed. That is sound in 0.1.1, which is about to end. But Raft builds
one snapshot at a time, so a node that later took up a peer's state would never have taken another. Reading showed that before any run did, and
the state machine now says whether it can be captured.

## Rare cases for an operator

As of release 0.4.0. [The runbook](../docs/runbook.md#upgrade) has the usual steps.

An older network passes through each release in between: 0.1.1, 0.2.1 and 0.3.0. A majority runs `coordinator upgrade` once for each switch.
Until the nodes show 0.3.0, run all other commands with `coppice-0.3.0`.

| if | then |
|---|---|
| `coppice dev --data-dir` resumes a network of an earlier release | It stays on that release. While it is up, run `coordinator upgrade --config DIR/node-N/node.toml` for three of its nodes. Their password is `coppice` |
| You want to go back before the switch | Restart the node with the old release's `coppice`. A consent stays valid for a day, so have nobody else consent |
| You want to go back after it | You cannot: the old release would lack acknowledged writes |
| An earlier release that the node needs is not beside `coppice` | The node exits, prints the command that installs it, and changes nothing |
| A new command fails with `malformed` and `missing` | The network still runs a release that lacks that request. Repeat it after the switch |
| `coordinator upgrade` says `node_not_restarted` | Restart that node with the new `coppice` |
| A node has not been restarted by the switch | It exits, or serves nothing if it was away for over a minute then. Install the binaries, and start it. While such nodes are a majority, the network waits |
| A node is down at the switch, or crashes in it | Start it with the new binaries. It catches up by itself |
| A disk is lost, or restored from before the switch | Start the node, with its present settings. It catches up by itself |
| `coordinator upgrade` says `change_under_way`, and that change does not end | A majority runs `coordinator cancel`. Then upgrade, even if the cancellation does not end either |
| Every node of 0.2.0 panics with `the amendment has counted the batch` | Start the nodes with `coppice-0.2.1`, which applies that entry. Then upgrade |
| Every node has been down for over an hour, or a network of one or two starts the new binaries with no [watermark](../docs/runbook.md#the-watermark) | It [waits for its operator](../docs/runbook.md#a-node-waits-for-its-operator) |
| The nodes keep no [watermark](../docs/runbook.md#the-watermark) | The switch counts as a reboot of all of them, so every member must be up |
| `node.toml` has a setting that is new in this release | It has no effect until the switch. The previous release is given only its own settings, in a file in the data directory |
| A genesis file or a data directory is of a version that the node does not know | The node stops, says why, and changes nothing. Run the release that wrote it |
