# One restored founder of three forked the network

**Who found it.** An independent model, testing the boot gate. It was a known limit, which we had [argued to be unavoidable](restored-anchors-fork.md).

**How it showed.** A sole founder grew to three, was restored from its first backup, and was cut off. After 3 s it served old balances, and acknowledged a payment that was then lost. 3 runs of 3.

**Cause.** Silence was taken for consent. Our argument was that the machine has the same bytes as a network of one after a reboot, "which must serve". That premise was a choice.

**Fix.** A start with no leader and no watermark needs an [assurance](../../docs/recovery.md#assurances) that no backup holds, wherever those who answer could all be a restored minority.

- An era of one or two needs a running member, or a *seal* on its anchor. The seal names the kernel's boot and the anchor's inode, time of birth and text.
- An era of three or more needs all its members' answers, as before. Gateways refuse a consent that would make them a minority.
- A disk that a peer proves old used to wait 30 s. It now needs the same assurance, so that timer is gone.

| option | result |
|---|---|
| Wait longer | It only moves the bug |
| A word after every cold start, at any size | Not built. Every network would need a person after a power cut |
| A word for one start, as a flag | Not built. A flag ends up in a unit file, and then in the backup. And each restart of a container, which loses the watermark, would need a person |
| Let a disk that has never run start by itself | Not built. An image that is taken after `genesis found` would fork. So `found` seals the anchor, and a reboot before the first start needs the word |
| Keep the word in the data directory, or beside the watermark | Not built. What is in doubt is the anchor. A seal on that lets the runbook's restore of `data/` alone go on unattended |
| Delete the seal before an endorsement | Not enough: a restore in place brings the file back. The anchor is saved again, which gives it a new inode |
| A new key in the genesis file, to opt out | Not needed. `old_disks = 0` already says that no disk is ever old |
| The limit on growth as a rule of the market | Built first. The market does not know `old_disks`, so it also barred networks that allow for too few old disks to need it. A gateway knows, and passes a read barrier before it asks |
| The assurance also for a backup that has been shown its missing change | Tried. Three tests, in which three of five are restored and the other two have everything, never served again. Such a node is not going by silence |

**Cost.** A network of one or two waits for `coppice coordinator resume` after all its machines reboot or move. So do some nodes after most machines of any network are restored from backups of different times.
Three founders can grow to six, and further only after one has a new key. Each change writes the anchor once more.

**What remains.** [A member that missed the change](absent-member-and-restores.md). A machine that is [resumed with its memory](../restore-limits.md). A backup that [brings back an earlier program](backup-of-an-earlier-release.md). Some [snapshots of volumes](seal-in-a-snapshot.md).

**Test.** `crates/coordinator/tests/simulated/seals.rs`, `crates/cli/tests/binary/restored.rs`, and the planted bug `silence-is-consent`.
