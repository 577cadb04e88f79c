# A worker never found its moved coordinator

**Found by** an independent model, testing moves on real processes.

**How it showed.** A coordinator moved to other ports. Its worker never linked again, and `coppice status --wait` exited with 0.

**Cause.** A worker dialled only the address in its `worker.toml`.

**Fix.** The roll now keeps each worker's address. A coordinator whose card has ever changed calls each absent worker once a second, and names its places
(`server/summons.rs`, `link/summons.rs`). The worker dials those in turn with its setting. At first it saved nothing, and another model found it stranded by its next clean restart, since a drain takes it off the roll. It now saves the summons.

**Rejected.** To tell the worker over its link, before the move: one that was down then, or whose coordinator's machine had died, would never hear.
To summon in every outage: a worker could then leave the private route that its operator chose.

**Left.** A worker of 0.2.0 takes no summons, and a new machine without `anchor.workers` knows nobody to call. Those workers need their setting changed.

**Test.** `workers_follow_their_coordinator_whether_they_ran_during_its_move_or_not`, and the guard `moved_coordinator_strands_worker`.
