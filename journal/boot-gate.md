# The boot gate asks everybody twice

**Problem.** Raft assumes that a disk never forgets. Ours may come back empty or old, and an old one
looks like any other. Our first design: stay silent until either a leader commits a fresh entry
without us, or every other voter has answered one probe; take the highest vote and log as a floor.
It had an argument for its safety, and no check.

**The check.** `crates/consensus/src/gate/model` is Raft as openraft plays it (several leaders in a
term, a leader that sends before it syncs, joint membership), under stateright. Surveys are judged
by the very function that the product calls.

| gate | result |
|---|---|
| none | loses a committed entry in 8 steps |
| no vote floor | 13 steps: a forgotten vote lets a deposed leader commit |
| **one round of probes** (the first design) | 14 steps, found after 3.6 million states |
| asks only the newest membership | a node being removed is elected on a forgotten vote |
| asks only voters, not learners | the same |
| asks the members of every *reported* membership | 30 steps, found after 51 million states |
| as built | no failure within the bounds below |

**Why one round fails.** Its answers are not simultaneous. We ask a follower, which lacks an entry
that we once acknowledged. The entry then reaches it and is committed. The leader crashes before its
own sync, and we ask it next. Our floor misses the entry, we pass the gate, and the next lost disk
takes the only copy. So every member must answer in two consecutive rounds from the same boot. It
costs one round trip, and only when there is no leader.

*A wrong guess:* I expected one lost disk and one crash to show this on three nodes. They do not,
because the crashed leader's own survey finds the entry. It takes a second lost disk. *And a hole
in the model:* at first the leader was always probed first, which hid the order that matters.

**Other changes from the first design.**

- A leaving node becomes a learner before it is dropped, and learners are asked too. Older
  memberships count until a majority holds the newest. These are the table's rows 4 and 5.
- Row 6 was our own code, which passed every bound with one election. With two, successive leaders
  can each write the entry that drops a node, so that nobody reports the membership it campaigns
  under. An answer now names the membership before its last, unless it knows the last is committed.
  (The model's nodes never know that, so the exception rests on argument.)
- One voting rule serves both paths: vote only for a log that reaches the floor.
- If a majority of disks is visibly empty, the gate waits for an operator.
- `trust_disk` does not skip the survey. It settles for a majority's answers.
- Founding writes the same entry 0 on each founder, and that is all. A "founding" flag that skipped
  the gate would have come back with an old disk. The price: every founder must be up once.

**Bounds explored in full** (`WHOLE_MODEL=1 cargo test --release -p coppice-consensus --lib model`;
without the variable each search stops early):

| nodes | elections | faults | states |
|---|---|---|---|
| 3 | 2 | a lost disk | 476,380 |
| 3 | 1 | two lost disks in turn, a crash | 11,628,066 |
| 3 | 1 | power cut to all, a lost disk, a second survey | 6,934,677 |
| 3, one being replaced | 2 | a lost disk | 221,188,566 (5 minutes on 32 threads) |
| 5 | 1 | a lost disk | 7,075,994 |

Two faults during a replacement did not finish in 500 s. The model has no messages in flight, no
snapshots, and rolls a disk back only to a prefix of its log. The real code meets those in
`tests/cluster/chaos.rs`: 60 random faults a seed, on three and five nodes, though without
membership changes. 2,000 seeds pass (`CHAOS_SEEDS=0..2000`). With the gate taken out, 9 of the
first 20 fail.

**What it does not cover.** A node rolled back to a time when it was the only voter, or whose old
membership is mostly retired machines that were also rolled back and left running, could believe
that old membership, until [the trust anchor](trust-anchor.md). And once a majority has been down together, the
cluster waits for every member, or for an operator. ([Later](watermark.md), only after reboots.)

## Torn is not corrupt

A damaged log or snapshot is set aside, and the node starts empty. But one power cut can tear the
unsynced end of *every* log, and setting them all aside would lose everything. raft-log forgives a
short last record, or zeros from the start of a record to the end; any other hole is an error. So
if the rest of the newest file holds a sector of zeros, we cut it at the last good record. At worst
that makes an old disk, which the gate allows for.

That was tested only on a log of one file, and was wrong in three ways.

| the tear | what happened | found by |
|---|---|---|
| a hole in any file but the log's first, which lasts for 1,024 records | a panic at every start: the file's place in the log was taken from a place in the file | zeroing a block of a stopped node's log |
| a hole over the first record of a new file | the disk was set aside, and nodes start new files at nearly the same entry | reading |
| a hole of under eight bytes, at the start of the write or at its end | the disk was set aside | 14 of 5,000 random tears |

The real power cuts in [power-cuts.md](power-cuts.md) met none of them. A test now tears real files at
random, across a change of file, and 5,000 tears lose nothing that was synced
(`POWER_CUTS=5000 cargo test -p coppice-consensus --lib torn_tail`).

## How a node finds that its disk is old

As of release 0.4.0.

| what happened | what shows it | code, in `consensus/gate/` |
|---|---|---|
| The disk was restored, and the machine stayed up | The *watermark*. Before each acknowledgement, the node writes its vote and log position to a file on tmpfs. A disk that is behind that file is old | `watermark.rs` |
| The machine rebooted | Nothing. The watermark is gone, so the node assumes that its disk is old | `survey.rs` |
| The key has run on another machine meanwhile | The *incarnation*. Each start without a watermark takes a higher number, which the other members save. A watermark with a lower number does not count, and a running process with one is stopped | `incarnation.rs` |
| The machine was restored together with its memory | *Observations*. Each node keeps the latest position that it has seen of every peer, and shows it to that peer three times a second. A node that is shown a later position than its own goes through the gate again | `observations.rs` |

A node with no leader also listens for 3 s, in case it has [forgotten a change of members](../docs/recovery.md#the-trust-anchor). A node with a watermark skips that wait if another member is running.

A model explores the gate's orders of events: `cargo test -p coppice-consensus gate::model`. It is [bounded](boot-gate.md), and leaves out two faults during one replacement, and `old_disks` during any.
