# After a rollback to 0.1, a consent failed falsely, and a wiped node exited

**Found by** an independent model, testing restores.

**How it showed.** A network was rolled back to backups from the time of 0.1, and upgraded again. The deciding `coordinator upgrade` failed with `stale_consent`, though it had made the switch.
A node that was wiped just after the second switch exited with status 2. A start 60 s later was whole.

**Cause.** Release 0.2.1 carries out the rollback a second after it takes over, in place of the switch's own change. So the command, which sends its consent again across the switch, finds that change gone.
The wiped node is sent the log of 0.1, which the members keep for about a minute, and so falls back to 0.1.1. That release rejects an anchor that has a rollback.

**Fix,** of the first. After a refusal, release 0.2.1's command looks whether the network has switched, and then reports that.

**Tried first.** To look in the later release, which ran the earlier as a child. [That child outlived its parent](upgrade-child-outlives-its-command.md).

**Fix,** of the second. On a network that 0.1 founded, a node whose anchor has a rollback takes a snapshot as soon as it serves after the switch, and drops its log (`coordinator/server/succession.rs`).
So a wiped node is sent that snapshot, and does not fall back.

**Cost.** On such a network a member that is behind at the switch takes a snapshot too. Since 0.4.0 every upgraded network drops its log, so that a backup from just after the switch needs no earlier release.

**What remains.** Release 0.2.1 does not do this, so a node that is wiped in the minute after the first switch must still be started again.
The case `rollback_to_first_release early` shows that, and is expected to be broken. The members and the node that exits then run earlier releases, so no change to this one reaches it.

**Test.** Only the case `rollback_to_first_release`.
