# A blob that moved slowly could be pruned at both ends

**How we knew.** An independent model, reading the sweeps, gave it as a lead. A test with a store that takes 12 s to arrive then lost the blobs.

**Cause.** A sweep named a blob only to the worker that had its place. A moved blob was kept for 10 s from before its move began, and its place changed only with the store's answer.
So a sweep that set out between a late store and its answer pruned the new copy. The answer then moved the place, and the old copy went too.

**Fix.** A blob whose place is on a draining worker is named to every worker. A blob moves only from there, or from no place, and that is named to all as well. A longer grace would only have moved the bug.
The draining worker also [gets no sweep](drain-without-evidence.md) while anything is lacking.

The same reading found that repair pulled only from workers' ports. If the only holder had its link and a blocked port, a drain or a repair never ended. Repair now falls back on the links and the coordinators' own connections.

**Cost.** Longer sweeps during a drain. A blob that nobody has is asked for twice.

**Tests.** `a_blob_that_moves_slowly_is_not_pruned_where_it_arrives`, `blobs_leave_a_worker_that_has_its_link_and_a_blocked_port`
