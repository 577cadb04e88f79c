# A snapshot of a volume brought its seal back

**Who found it.** An independent model, testing restores on real processes.

**How it showed.** A sole founder's volume was copied block by block. The network grew to three, and the volume was rolled back with no reboot. The founder, cut off, acknowledged a payment that was then lost. 2 runs of 2.

**Cause.** The seal named the kernel's boot and the anchor's inode. We had assumed that blocks are restored only with a reboot. All that recorded the breaking of a seal was on the volume.

**Fix.** Two things outside the volume now count (`server/seal_file.rs`). The seal names the volume's present mounting, which sysfs shows for ext4 and XFS. And a seal that is broken is revoked by an empty file beside the watermark.

| option | verdict |
|---|---|
| Name the mount's id | Each start of a container changes it, and would need a person |
| Void the seal when the disk is behind its watermark | The runbook's restore of `data/` alone would need a person, and a new container has no watermark |

**Cost.** A network of one or two waits for `coppice coordinator resume` if its volumes are mounted anew and it has no watermark. Each change of members leaves an empty file on tmpfs.

**What remains.** Another file system, such as ZFS, that is rolled back with no reboot, under a node that has lost its `watermark_dir`. Nothing that the node can read then differs from a restart of its container.

**Tests.** `a_seal_that_was_broken_stays_so_when_its_volume_is_rolled_back`, `each_mounting_of_a_volume_has_its_own_number`.
`a_sole_founder_whose_volume_is_rolled_back_with_its_seal_serves_nothing` shows what remains, and is expected to fail.
