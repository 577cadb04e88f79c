# A restart need not wait for everybody

**Problem.** [The boot gate](boot-gate.md) treated every start as a possible old disk. With one member of five dead,
two followers that crashed together waited for the dead one, until a person passed `--trust-disk`. So did one clean
restart with two dead. Four sound nodes gave no service. It was reproduced on real processes.

## Restarts: the watermark

| option | why not, or why |
|---|---|
| trust every disk, as plain Raft does | one restored backup loses acknowledged writes |
| a mark of a clean stop, on the disk | it is restored with the disk, and a crash leaves none |
| a token in memory, written once at the start | a backup from the same run carries the same token |
| **the latest vote and log position in memory, written before each acknowledgement** | shows a disk that is one entry behind |

The watermark is a 128-byte slot in a file on tmpfs. The log's sync callback writes it with one `pwrite`, before
Raft hears of the sync. Shared memory by `mmap` would save the system call, and would need `unsafe`.

The call takes 0.6 µs, once for each sync on each node. With five nodes and one client, three runs of
`cargo bench -p coppice-consensus` in turn with `NO_WATERMARK=1` gave median commits of 1.1, 1.0 and 1.6 ms with it, and
1.2, 1.2 and 1.6 ms without. The machine was busy, so that shows only that the cost is lost in the noise.
In `scenarios/drills/restarts.toml`, with a load average of 235 on 32 cores, writes paused for 6.8 s at worst, which
includes a second's downtime and the start of the processes. A debug build there took 11.5 s, though its gates opened in
under 30 ms.

Losing a watermark costs only availability, so every doubt is settled by having none:

| case | what happens |
|---|---|
| the node was still catching up | it has none. A start that cannot rely on the watermark erases it, and writes the next when the gate opens |
| a crash between the sync and the update | the disk is ahead of the watermark, by writes that nobody was told of |
| a crash during a truncation | the watermark is lowered first, or the disk would look old |
| a snapshot from the leader | it raises the watermark too, since it is acknowledged before the log is purged |
| a torn file | it fails its checksum |
| a reboot | tmpfs is empty, and the checksum covers the kernel's boot id |
| a copy of the directory | the checksum covers the path |
| a directory that has run elsewhere, or with the setting off | that run renewed an id in the directory, which the checksum covers |
| two nodes or two networks on a machine | the file is named by the network and the node's address. Named by the directory's id, it would outlive a wipe, and then vouch for a backup from before it |
| another user's file, or a link | it is not read. That user can deny the node a watermark, so the systemd unit has a private directory |
| a container | its own `/dev/shm` does not outlast it, so it needs a mount from the host |
| old blobs or history beside a current log | the gate never spoke for those. Every start voids the node's earlier verdicts, and repair compares what is there with what is needed |
| a deleted directory | each start without a watermark deletes the files of directories that are gone. So do drills, `coppice dev` and the tests as they end |

It also holds the last applied entry, at one more `pwrite` for each run of entries. At first it did not. Raft saves no
commit point, so a node that had restarted let a removed key, or a present member, overwrite all since its last snapshot.

It is defeated when disk and watermark go back together, by a snapshot of a machine with its memory. `watermark = false`
is for that. A return to a machine that stayed up with the old directory is [caught by the others](bugs/stale-watermark.md).

## Reboots: `old_disks`

With at most `k` old disks, `n - q + k + 1` answers include a current disk from every majority `q`. That count is
not enough by itself, because a member that does not answer may be alive.

| partial survey | result in the model, on five nodes with `k = 1` |
|---|---|
| counts answers | an absent leader adds a late acknowledgement to a forgotten one, and commits an entry that the rest overwrite |
| and has each node save a higher vote first: the fence | an absent candidate, two terms ahead, adds a late vote to a forgotten one |
| **and refuses a campaign that began before the fence** | no failure within the bounds below |

Both failures were found by reasoning, and are replayed in the model. For the last rule, a vote request names the
vote that the voter showed in its pre-vote, and the voter compares it with its present one. That needs no clock, no
round trip and no new stored state, and applies only where `old_disks` is set. Two other ways were not built. Letting
campaigns expire would trust a paused machine's clock. Asking each voter twice would add a round trip to an
election, which has 300 ms for round trips of up to 150 ms.

*A wrong guess:* I took a repeated fence to be harmless. Raft grants the same vote again and restarts its election
timer, so nodes that were catching up, and surveyed every 300 ms, prevented every election.

## The model

`WHOLE_MODEL=1 cargo test --release -p coppice-consensus --lib model`. It calls the product's own functions to judge
watermarks, partial surveys and votes. It loses an entry with a watermark that omits the vote, with one that is kept
while catching up, with one that is restored with the disk, and with one old disk more than `old_disks`.

| nodes | elections | faults | states, explored in full |
|---|---|---|---|
| 3 | 1 | three restarts, a lost disk | 5,972,178 |
| 3, `old_disks = 0`, one absent | 1 | a power cut to all | 311,314 |
| 5, `old_disks = 1`, the leader absent | 1 | a lost disk | 10,130,527 |

**The watermark opened a hole, and the model found it** after 32 million states, with a restart and a lost disk during a
replacement. A survey stopped waiting for a leaving node once a majority *reported* the entry that drops it, and a leader
reports entries that it has not synced. That was covered as long as a leader that lost the entry had to survey too.
With a watermark it voted at once, for the leaving node. Now only a synced entry counts.

Three searches found nothing more, but did not finish in 5 to 8 minutes on a busy machine: that one after the fix,
two elections among four of five, and two elections with a crash and a restart among three.

The model has no partial survey during a change of members, and none with `k = 2`. The real code meets `k = 1` on five
nodes and `k = 2` on seven in `tests/cluster/chaos.rs`. The seeded simulation of whole coordinators leaves `old_disks`
unset. It keeps a watermark when a process dies and drops it with the power, and demands progress from any
majority whose machines have stayed up.
