# While a coordinator is down, a prover can withhold a valid proof and keep its bond (a limit)

**How it showed.** Two of five coordinators had a proof in time, two did not, and the fifth was down. The lease was excused, with a clean record.

**Why no rule can slash it.** Take two runs. In the first, a prover withholds its proof, so that only A and B have it in time. In the second, an
honest prover's proof also reaches E in time, and E crashes before it can say so. A, B, C and D see the same bytes at the same times in
both. In the second a majority had the proof, so it must never be slashed. While E is away, then, the first cannot be slashed either.
To wait for E without a bound would let one dead machine lock an honest prover's stake for good. If E has rebooted since the proof came, its disk may be
an old one, or the crash may have come just before its sync. So it can confirm the proof and cannot deny it, unless it had cleared the expiry first.

**Fix,** of what can be fixed. The lease waits for E for up to 60 slash delays, and E's word then has it paid or slashed. If it is excused, that
now costs the record as an expiry does: a record is a forecast, and needs no proof. The prover has done the whole job, is not paid, and delays
it by no more than any staller can. [A revoked key](bug-revoked-delivery-keeps-its-bond.md) no longer has this effect.

That wait can outlast the five minutes that the simulation gives its clients. Wide seed 9000298 failed so once, with one member dead.
Its daemons kept sending their proofs, and it is not known why the nodes that came back did not vouch for them. So the check makes no exception for this wait.

**Cost.** The honest prover of the second run loses the same standing.

**Test.** `a_lease_that_is_excused_for_a_doubt_costs_its_record_and_makes_no_batch_late`,
`a_lease_in_doubt_is_paid_or_slashed_by_what_the_absent_coordinator_says_when_it_is_back`,
`a_restart_after_a_coordinator_has_cleared_an_expiry_excuses_nobody`. The limit is shown by
`a_proof_that_only_a_minority_had_costs_its_bond_while_a_coordinator_is_down`, which is expected to fail.

A restart of only the process, or a reboot before the proof came, [no longer matters](bug-late-proof-excused-after-restarts.md).
