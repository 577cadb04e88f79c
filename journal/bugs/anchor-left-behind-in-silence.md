# After a restore, anchors did not follow a change, and nothing said so

**Found by** an independent model, testing restores.

**How it showed.** A restore that kept the anchors lost a growth from three to five. The three made another change, which completed. After the next power cut nothing served.

**Cause.** An anchor follows a rival change only if half of its members have consented. Two of five are enough for the change, but not for that. The runbook has a step for it, which hangs on a line in the log.
That line came only if the change itself was held up.

**Fix,** in part. The line is logged whenever the anchor cannot follow. But to replace the anchors can stop every node, once a client shows the lost change. So the runbook now sends this case to a rollback.

**Not tried.** To let an anchor follow its own log with one consent less. That needs a new argument about removed keys.

**Test.** None in the project.
