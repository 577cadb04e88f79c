# A rollback without `--to` keeps the lost change

**Who found it.** An independent model, testing the runbook.

**How it shows.** Only the data was restored. `coordinator rollback` signed for the lost change itself, and the nodes stayed `repairing`.

**Cause.** By default the command goes back to the anchor's last change. It does not read the data.

**Open.** The runbook says always to give `--to`. A second rollback, with `--to` and a new file, ended the wait on real processes: once with the data restored again, and once without.

**Test.** The outside case `kept_anchors 3 unnamed` is expected to be broken.

**Closed** in 0.4.0: the command [finds the era in the data](../generations.md), and the case is the guard `kept_anchors 3`.
