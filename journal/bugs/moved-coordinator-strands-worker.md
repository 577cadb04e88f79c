# A worker never found its moved coordinator

**Found by** an independent model, testing moves on real processes.

**How it showed.** A coordinator moved to other ports. Its worker never linked again, and `coppice status --wait` exited with 0.

**Cause.** A worker dialled only the address in its `worker.toml`.

**Fix.** The roll now keeps each worker's address. A coordinator whose card has ever changed calls each absent worker once a second, and names its places
(`server/summons.rs`, `link/summons.rs`). The worker dials those in turn with its setting. At first it saved nothing, and another model found it stranded by its next clean restart, since a drain takes it off the roll. It now saves the summons.

**Rejected.** To tell the worker over its link, before the move: one that was down then, or whose coordinator's machine had died, would never hear.
To summon in every outage: a worker could then leave the private route that its operator chose.

**Off the roll.** Nobody called a worker that had drained before the move, or any worker if the new machine lacked `anchor.workers`.
So a worker with no link asks the founders for the membership every 5 s, and also dials the places that it shows (`server/search.rs`).

**Left.** A worker of 0.2.0 does neither. One that is off the roll has nobody to ask if no founder is left at its first URL, as after a sole coordinator's move. Those workers need their setting changed.

**Test.** `workers_follow_their_coordinator_whether_they_ran_during_its_move_or_not`, `a_worker_that_is_not_on_the_roll_learns_of_the_move_from_the_other_members`, and the guard `moved_coordinator_strands_worker`.
