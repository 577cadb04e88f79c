# An upload that had met a full worker was sent there for ever

**How we knew.** An independent model, testing workers on the programs of 0.2.0, filled a worker's disk during uploads. Those under way failed for 100 s of tries, beside a second worker with room.

**Cause.** The worker that had the bytes in memory became the blob's place, a failed store left it so, and each new try went to that place.

**Fix.** When a remote worker does not store a blob, the coordinator takes the bytes from it and gives them to another, whose copy becomes the place. To forget the place would have cost each such upload a failed try,
and [a drain](drain-without-evidence.md) needs the same step.

**Cost.** Those bytes cross the coordinator.

**Test.** `a_proof_that_meets_a_full_worker_is_stored_by_another`
