# Overruling a lost upgrade stops the newcomer, or every node

**Who found it.** An independent model, testing the runbook.

**How it shows.** Data from before the upgrade was restored, the anchors were kept, and the members made a rival change while daemons of the lost era ran.
With one lost change the newcomer waited for ever. With two, every node stopped with `this log is a fork`.

**Cause.** Such data runs on release 0.2.1, which lacks the later [fixes for overruled changes](overruled-change-stops-members.md).

**Open,** since that release is frozen. For such backups the runbook allows only a rollback with `--to`. That held in three runs of three on real processes,
beside daemons of the lost era, and through a replacement, the upgrade and a stop of all nodes.

**Test.** The guard `kept_anchors 3 earlier` takes that rollback, with no daemons. The stop itself has no test.

**Closed** in 0.4.0, which has no overruling: see [generations](../generations.md).
