# Two last-moment proofs were neither paid nor slashed

**Found by** the outside checker, at seed 86003, after a fault of all five nodes. That run was not kept.

**Tried.** An independent model sent 500 short proofs within 150 ms of a kill, a reboot or a pause of all five nodes. 497 were paid. The other three were sent after their expiry, and were slashed.
The seed itself, with its long proofs and workers, was then run for 420 s with `--only kill-all,power-all,pause-all`. Under 32 such faults 11,611 offers and leases ended, and none was excused.

**Why no fix can pay them all.** Let every machine reboot when only one coordinator has synced a punctual proof, and let the lease expire before the others have it again. The log then has one receipt, and gaps.
It has just the same if the proof came late, and one lying coordinator dated it back. To pay in both cases would let one member decide what is punctual, and to slash in both would punish an honest prover.
So the lease is excused, as [a proof that was shown to a minority](withheld-proof-in-doubt.md) is. That the two proofs met this case is likely, and not shown.

**Test.** Those of that entry, which are expected to fail.
