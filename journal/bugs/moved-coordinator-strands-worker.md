# A worker never finds its moved coordinator

**Found by** an independent model, testing moves on real processes.

**How it showed.** A coordinator moved to other ports. Its worker never linked again, and `coppice status --wait` exited with 0.

**Cause.** A worker dials only the address in its `worker.toml`.

**Open.** No fix has been tried. Put the new address in that file, and restart the worker.

**Test.** The outside case `moved_coordinator_strands_worker` is expected to be broken.
