# Members left with the only copies of witnesses

**Found by** an independent model, testing stores and drains on real processes. [The write-off](lost-proof-froze-the-members.md) had brought the bug in.

**How it showed.** All workers were off or failed to read for some minutes, with their disks intact. Two members were replaced meanwhile. Then a third of the acknowledged witnesses were at no member.

**Cause.** A write-off may rest on workers that are down, since it deletes nothing. But it also let a change of members go on, and a leaver's workers never come back.

**Fix.** A coordinator remembers what each absent worker took with it, and what a worker has failed to give. A node that has written off a blob is ready for a change only once each leaver says that it awaits no such worker, and a new census has found nothing.
To write nothing off meanwhile would have left every node `repairing` for good, if the worker is truly gone.

**Cost.** If it is gone, the change waits until the batch is abandoned, or the leaver has been stopped for a minute. The log says so.

**What is left.** That memory ends with the leaver's process. One that restarts while its worker is away can still leave with the only copy.

**Test.** `no_member_leaves_while_its_absent_worker_may_have_the_only_copy`
