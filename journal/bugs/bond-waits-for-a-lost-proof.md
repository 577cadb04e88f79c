# A bond stays locked for minutes if its proof came in time and was then lost

**How it showed.** A seed of the simulation broke `progress`. A prover delivered a valid proof in time, while the disks were short,
and vanished. The proof never reached the log, and 300 s after the faults had ended its owner still could not withdraw the bond.

**Cause.** Such a lease used to be slashed, [which was wrong](censored-proof-slashed.md). Now it waits for its proof for 60 slash
delays, and is then excused. The market cannot tell that no coordinator has the proof's bytes.

**Fix.** Names keep a lease open for 150 s. A coordinator renews its name while it is checking the request, or while the request keeps
coming: from its prover, or from any coordinator that has the bytes and sends them round. So a proof that somebody has still gets
the whole wait, and so does one that may gain a majority from a coordinator that is down. The simulation's limit is as it was.

**Cost.** A prover whose proof no coordinator could keep, and that stays silent for 150 s, is excused and can no longer be paid.

**Test.** `a_lease_whose_received_proof_is_lost_ends_within_five_minutes`, `a_lease_stays_open_while_a_coordinator_still_works_on_its_proof`,
`a_proof_that_the_coordinators_hold_is_paid_after_its_first_names_have_run_out`
