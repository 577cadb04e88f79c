# A bond stays locked for minutes if its proof came in time and was then lost (open)

**How it showed.** A seed of the simulation broke `progress`. A prover delivered a valid proof in time, while the disks were short,
and vanished. The proof never reached the log, and 300 s after the faults had ended its owner still could not withdraw the bond.

**Cause.** Such a lease used to be slashed, [which was wrong](bug-censored-proof-slashed.md). Now it waits for its proof for 60 slash
delays, and is then excused. The market cannot tell that no coordinator has the proof's bytes.

**Fix.** None yet. Coordinators could say that they no longer have a proof that they named. The simulation's limit was first
made longer for this case, but a second reader found that less strict, so it is as it was. A seed can still fail on it.

**Cost.** Nothing is paid or lost, and the job is reissued on time.

**Test.** `a_lease_whose_named_proof_is_lost_ends_within_five_minutes` is expected to fail.
