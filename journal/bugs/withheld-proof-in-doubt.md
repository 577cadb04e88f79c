# While a coordinator is down, a prover can withhold a valid proof and keep its bond (a limit)

**How it showed.** Two of five coordinators had a proof in time, two did not, and the fifth was down. The lease was excused, with a clean record.

**Why no rule can slash it.** Take two runs. In the first, a prover withholds its proof, so that only A and B have it in time. In the second, an
honest prover's proof also reaches E in time, and E crashes before it can say so. A, B, C and D see the same bytes at the same times in
both. In the second a majority had the proof, so it must never be slashed. While E is away, then, the first cannot be slashed either.
To wait for E without a bound would let one dead machine lock an honest prover's stake for good. If E has rebooted since the proof came, its disk may be
an old one, or the crash may have come just before its sync. So it can confirm the proof and cannot deny it, unless it had cleared the expiry first.

**Fix,** of what can be fixed. The lease waits for E for up to 60 slash delays, and E's word then has it paid or slashed. If it is excused, that
now costs the record as an expiry does: a record is a forecast, and needs no proof. The prover has done the whole job, is not paid, and delays
it by no more than any staller can. [A revoked key](revoked-delivery-keeps-its-bond.md) no longer has this effect.

That wait can outlast the five minutes that the simulation gives its clients, and its check makes no exception. An honest daemon's proof
[once ended there](proof-waits-for-a-silent-member.md), though the others were back in time.

**After a reboot.** A has a valid proof, and B reboots. In one run B never had it. In the other B received it just before the reboot, and is back on a copy of its disk from a moment
earlier. No message left B in between, so nobody has a name or a receipt, and all see the same. So B cannot deny what A had by then. Any minority may be on old disks at once, and each in turn.

**After a change of members, or a revocation.** Two more cases were open until [receipts](../receipts.md). A member that had left counted as one that is down: now each set of members
answers for its own period. And a reboot after the revocation of the proof's hot key still took away a vote: now a revocation ends the time in which the proof could come.
`a_proof_that_one_node_has_costs_its_bond_though_another_has_been_replaced`, `a_revoked_key_s_proof_that_one_node_has_costs_its_bond_though_another_reboots_later`

**Cost.** The honest prover of the second run loses the same standing.

**Test.** `a_lease_that_is_excused_for_a_doubt_costs_its_record_and_makes_no_batch_late`,
`a_lease_in_doubt_is_paid_or_slashed_by_what_the_absent_coordinator_says_when_it_is_back`,
`a_restart_after_a_coordinator_has_cleared_an_expiry_excuses_nobody`,
`after_a_change_of_members_a_proof_saves_its_bond_only_if_the_old_ones_cannot_deny_it`. The limit is shown by
`a_proof_that_only_a_minority_had_costs_its_bond_while_a_coordinator_is_down`, which is expected to fail.

A restart of only the process, or a reboot before the proof came, [no longer matters](late-proof-excused-after-restarts.md).
