# Members left with the only copies of witnesses

**Found by** an independent model, testing stores and drains on real processes. [The write-off](lost-proof-froze-the-members.md) had brought the bug in.

**How it showed.** All workers were off or failed to read for some minutes, with their disks intact. Two members were replaced meanwhile. Then a third of the acknowledged witnesses were at no member.

**Cause.** A write-off may rest on workers that are down, since it deletes nothing. But it also let a change of members go on, and a leaver's workers never come back.

**Fix.** A coordinator saves the names of its workers beside its trust anchor (`storage/workers/roll.rs`), each before any copy there counts. Only a drain or a revocation takes a name off.
A node that has written off a blob or a final proof is ready for a change only once each leaver says that all those workers are attached and sound, and every member has then denied having it again.
To write nothing off meanwhile would have left every node `repairing` for good, if the worker is truly gone.

| option | verdict |
|---|---|
| Remember in memory what each absent worker took with it | The first fix. A restart of the leaver forgot it. It also left out final proofs, and took a failed read in the last census for a denial |
| Save nothing, and after a restart take every lacking blob to be on an absent worker | Not built. A network without workers that was restored from one backup could not change its members |
| Save the names in the data directory | Not built. The workers outlive that directory |

**Cost.** If the worker is gone, and something is written off, the change waits until the worker is revoked. The log says so. A new worker costs one synced file.

**A pause.** A leaver that was silent for a minute counted as dead, so a pause ended that wait. No longer wait tells a pause from a death. Now its copies are given up only if the members agreed to the change during its silence, which the consents show.
So a dead member is replaced as before.

**An outage.** The start of that silence was at first reckoned from the monotonic clocks, and compared with the lease clock, on which they gain over a second with each outage. So after several, a pause that began after the agreement seemed to have begun before it.
An independent model found that by reading. The market already had the lease clock at each member's last reading, and that is now used.

**A leaver that dies with nothing.** Any death after the agreement held the change up, even if the leaver had just denied all that was written off. Each member that stays now remembers that denial, and stays ready.
A newcomer, which needs a minute to write anything off, takes their readiness as proof that the leaver has nothing of its own.
If the leaver never denied it, or those who stay have restarted since, the change must still be cancelled and agreed again, with a new key for any newcomer.

**A member that stays.** The last census asked every member, so after a write-off one that was down held up the removal of any other. One that has been silent for a minute is now passed over, since it takes nothing away.

**What is left.** Each of these needs every other copy to be lost first.

- A member that is paused or cut off when the others agree to remove it, and for a minute in all, counts as dead. That run is the same, for all the others, as the replacement of a dead member, which must succeed. Nothing on its disks is deleted.
  `no_member_leaves_with_the_only_copy_in_a_pause_that_began_before_the_agreement` is expected to fail.
- A worker of 0.2.0 answers a failed read as it does absence. Its coordinator allows for that only for the blobs that it has seen there since its own start.
- A worker that has been away since before 0.3.0, or that was added after the anchor's backup, is on no list. Nor is one that joins while the file cannot be written, after the next restart.

**Tests.** `crates/coordinator/tests/simulated/leavers.rs`
