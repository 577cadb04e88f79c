# A backend that hangs in two proofs gets its honest daemon slashed twice

Open. **Found by** an independent model, testing the fixes of batches side by side, the daemon and the seal.

**How it showed.** A daemon has two slots. Its backend hangs in two proofs that began seconds apart, and heeds cancels. A new process would be sound. The lease is over a quarter of the time to make good. A rival proves both jobs just after the retries have begun, and both bonds are slashed.

With two slots and only one hung job the daemon was slashed too, which was seen once and is not traced. With one slot it holds.

**Cause.** It came with [the fix for slow jobs](slow-job-is-cut-until-slashed.md). A hung try is stopped only at its last start, so its retry is pressed at once, while the restart still waits for the other hung job. `jump_the_queue` forces the restart only for a job that is known to be sound. So the retry goes to the process that hung, and `until_overrun` never stops a try that is past its last start.

**Proposed fix.** A retry after a hang never runs on the process that hung.

**Script.** `two_hung_jobs`. With `8 300 7` it has the default rules.
