# A worker on a full disk exited with 0, undrained

**Found by** an independent model, testing daemons and backends on bad hosts.

**How it showed.** A worker was waiting for space after a failed write. At SIGTERM it exited with 0, which lets its disk be deleted.

**Cause.** The loop that outlasts full disks took a stop between two runs for a success, as it is for a coordinator.

**Fix.** Each kind of server must now say what such a stop means. For a worker it is a failed drain.

**Test.** `a_worker_that_is_stopped_while_it_waits_for_space_has_not_drained`.
