# Old disks expire, and networks have fewer shapes

## The problem

Release 0.3.0 guarded restores with seals, growth limits, forewarnings and a call from a mover to its old place. Each closed one corner. Scripts on the real
program still forked it in seven ways (`testing/outside/cases/old_eras.py`, `masked_sysfs.py`), and one batch number became final twice. Every way had one of two causes:

- **Machines of any age could start a network,** if all of an era answered, or if a watermark came back with them.
- **One or two machines had once been a majority** of a network that then grew.

## What we chose

| rule | closes | costs |
|---|---|---|
| With no running majority, a node starts by itself only if it served within the last hour | every restore of an older backup, with or without memory | An outage of the majority for over an hour needs `coordinator resume` on half of the machines. So does a restart of most clocks that are stepped by over an hour, or back by over 10 s |
| Its files must be no copies: the seal names the inodes of itself and of the log's folder | every restore of files, however young | To move all machines at once needs the word too |
| A running node with no leader for an hour goes through its gate again | a restored memory beside a member that was cut off or paused for that long | The same, for a partition that leaves no majority for an hour |
| A seal on a volume that is not ext4 or XFS, or whose sysfs is masked, counts only with the watermark | a rollback of such a volume | An upgraded network of one or two needs the word when it loses its watermarks there |
| No network shrinks below three, and a new one of one or two never grows | one or two restored machines as a majority | Whoever may want three must found three. They can share a machine at first |
| A sole member moves only with a new key | its old machine serving again | Its clients' URLs change, as they did anyway |

We thought that a new network of one or two could then do without a person after a quick reboot, since no later era can outnumber it. [That was wrong](bugs/replaced-sole-member-serves.md).

**Deleted:** the mover's call to its old place and its guess at which side was later, the question whether all members are copies, and the revocations of seals on tmpfs.
Seals, growth limits and forewarnings stay: they are all that guards images of disks within the hour.

## What dates a disk

| option | verdict |
|---|---|
| A stamp beside the anchor, renewed each minute | It stays young when only the data is restored. Release 0.3.0 renews none, and runs for as long as the switch is put off |
| The log files' times of change | Each start rewrites those files, so two starts would make any backup young |
| The market's time in the snapshot, as the first trial had it | This release cannot read an earlier one's snapshot, and must judge before it executes that release. A node whose clock is always wrong would also look old |
| **The node's own last reading in its log,** or else in its snapshot | Chosen. Every release logs one several times a second, only a majority can add one, and it is by the same clock that judges it. Nothing new is stored |

An hour is longer than a reboot, and shorter than most backups' age. Consul's `server_rejoin_age_max` is the same idea, at seven days.

## Wrong guesses

- We first compared the clock with the reading at each look. A clock that was a minute behind then proved youth after a minute's wait. It is now judged as of the start, so only a step mends it.
- We thought that a seal could stand for the operator's word, as before. But a snapshot with memory brings back the seal. So the word has a date, lasts an hour, and is used up by serving.
  A founder's has no limit until it first serves, since a ceremony can take longer.
- We removed the exemption for a node that has been shown a later change. Three founders of five that were restored from images then waited for a person, although they had found the two others.
  It is back for a disk that a peer has proved old, and not for copies or expired disks: two such nodes would assure a third.
- We deleted a mover's delay at its stop, which was written for sole members. A test showed that it is promised to the clients of any mover, so it is back.
- We planned a token on tmpfs for seals on unknown volumes. It would be lost exactly when the watermark is, so it says nothing more.

Tests: `simulated/expiry_of_disks.rs`, `simulated/seals.rs`, `market/membership/shapes.rs`, and the guards `old_eras` and `masked_sysfs`, which have release 0.3.0 found the small networks.
[What is left](what-cannot-be-prevented.md) cannot be prevented from inside.

## The rules in full

As of release 0.4.0. [Recovery](../docs/recovery.md) has the outline.

If every machine is restored, no peer knows better: the network looks as if it had lost power at the moment of the backup. So a node that finds no leader *doubts* its disk in these cases (`coordinator/membership/expiry.rs`):

| doubt | what shows it |
|---|---|
| The disk has *expired* | The node's last reading in its log is over an hour old, or over 10 s ahead of its clock. A running node that has had no leader for an hour goes through the gate again |
| Its files are copies | The *stamp*, a note beside the trust anchor, names its own inode, that of the log's folder, and [since 0.5.0](bugs/copied-files-not-seen.md) the log's end |
| The disk is old, and nobody has shown it a later era | The watermark, or a peer's observation |

A node in doubt neither serves nor executes an earlier release until it has an *assurance*. Either of these will do:

- Half of the members run Raft, or have their watermarks and no doubt. They include one of every majority.
- Its operator runs [`coppice coordinator resume`](../docs/runbook.md#a-node-waits-for-its-operator). That lasts for an hour, or until the node serves. `genesis found`, a rollback and `coppice dev` give it too.

A node with no watermark also doubts its disk if its stamp is broken and the network may have grown. That is so in every era of one or two, and if a member has a [forewarning](../docs/recovery.md#changes-that-are-refused) one of whose newcomers does not answer.
A node stamps its anchor while it serves, and breaks the stamp before it endorses a change. A reboot, a copy or a new mounting breaks it too. Only ext4 and XFS show a mounting, so elsewhere a stamp counts as broken.

Suppose that a network grows from one member to five, and an image of the first is then restored. It would be a majority of its old era, though it is only one failure of five, and such images start by themselves [for an hour](../docs/recovery.md#assurances).
So no change may make an era's members a minority (`market/membership/shapes.rs`):

- No network shrinks below three, and one of one or two never grows. One that release 0.3.0 or earlier founded may, and its small era then needs an assurance after a reboot.
- A sole member moves only by a replacement with a new key.
- In a larger era, the *informed* members, who know of a later one, must stay at least half of the members, or be more than `old_disks`.

A member that misses a growth is not informed. So a growth becomes joint only once enough members have saved its proposal, as a *forewarning* (`coordinator/membership/informed.rs`).

What an operator meets:

No change may let a minority's old backups [fork the network](../docs/recovery.md#changes-that-are-refused):

| if | then |
|---|---|
| Fewer than three would be left | The change is refused with `bad_members`. Use `replace`, or add a member first |
| A network of one or two would grow | It is refused, unless release 0.3.0 or earlier founded it. Found a new one with three |
| A sole member would move | It is refused. Run `coordinator init` at the new place, and `replace` the member with that card |
| The members that serve would be a minority, as when three grow to five with one down | The change waits, and the nodes log `too few members serve`. Start the absent one, or cancel the change and replace that member |
| Such a member dies in the joint stage | The change ends without it, about 10 s later |
| All the members of an earlier era of three or more would be a minority, not counting any that were down when they were removed | The change is refused with `bad_members`. First `replace` one of them with a new key, while its old node runs |

So three founders can grow to six, or to four after one was replaced while it was down. The last three rows do not apply if those members are more than [`old_disks`](../docs/runbook.md#old-disks-or-absent-members).

The removal is not complete while the removed keys and the members that have not heard of it are a majority of the
old set, or of any since, as one leaver and one absent member of three are. The leaver has lost its vote, but it stays up, `--wait` waits, and
`coppice coordinator list` names the absent member. Start that member, or remove it too.

**What it gives up:** if more than `K` disks are old or empty at once, while some member does not answer and no
leader can commit, the rest may forget acknowledged writes, final batches among them, and nothing need tell
them so. With 0 that takes one restored backup, as with `--trust-disk`. A disk counts until its node has caught
up. Disks that are seen to be empty, or behind their watermarks, are allowed for even beyond `K`. A `K` above
the largest minority is the same as the default.
