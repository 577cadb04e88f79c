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

A new network of one or two gains something: it needs no person after a quick reboot, since no later era can outnumber it.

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
