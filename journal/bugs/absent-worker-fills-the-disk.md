# Restarts of workers filled every coordinator's own disk

**Found by** an independent model, testing stores and drains on real processes.

**How it showed.** Three coordinators with small disks had one roomy worker each. Each worker in turn was away for 15 s. No job was offered after that, and two accepted batches never became final.

**Cause.** With no worker open, placed blobs went to the coordinator's own disk until it was full. They stay until their batch ends, which takes space on that disk.

**Fix.** Placed blobs go there only as far as that leaves what the open batches can store nowhere else. That holds for repair, for a drain, and for new uploads at a coordinator that has had a worker.
Moving them back to a returning worker would not have helped while it was away.

**Cost.** Such a node stays `repairing` until a worker is open, and a drain with nowhere to go ends with 1. New batches may be refused until the open ones have ended.

**What is left.** A coordinator that has just restarted does not know that it has workers, and takes new uploads on its own disk until one joins.

**Test.** `the_blobs_of_an_absent_worker_leave_what_open_batches_need_of_the_coordinators_own_disk`
