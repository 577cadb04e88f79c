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

That wait can outlast the five minutes that the simulation gives its clients, and its check makes no exception. An honest daemon's proof
[once ended there](bug-proof-waits-for-a-silent-member.md), though the others were back in time.

**After a reboot.** A has a valid proof, and B reboots. In one run B never had it. In the other B received it just before the reboot, and is back on a copy of its disk from a moment
earlier. No message left B in between, so nobody has a name or a receipt, and all see the same. So B cannot deny what A had by then. Any minority may be on old disks at once, and each in turn.

**After a change of members.** Every member used to doubt whatever one had held. Now the market knows which doubts are only [inherited](bug-change-of-members-slashes-a-proof.md) from the old members.
It slashes in spite of those if a majority of the old members, and one of the new, deny the proof for themselves. That changes a stored form and a rule.

**Still open.** A member that has left counts as one that is down. For a leaver that *is* down, the argument above holds. A sound one could stop taking proofs, and give a last word before it goes.
It would then be missing from the old majority while the change lasts. To hold the change until the leases expire would let a prover put off the removal of a stolen key. Neither has been built.
`a_proof_that_one_node_has_costs_its_bond_though_another_has_been_replaced` shows it, and is expected to fail.

**Still open: after a revocation.** The argument about a reboot needs B to be able to take the proof in just before it. Once the proof's hot key is revoked, B cannot. So B could say then what it has
of that key's, and a later reboot would not matter. Today it speaks only at the expiry. So a proof that raced its key's revocation is excused if enough nodes reboot or lose a disk before then.
The log as it is cannot settle that: it has the revocation, but not who had the proof, and a gateway's refusal never enters it. A fix needs names at the revocation, the signer in each name and a date on each doubt.
It must also undo B's word if the key is authorized again, or an honest bond is lost. It has not been built.
`a_revoked_key_s_proof_that_one_node_has_costs_its_bond_though_another_reboots_later` shows it, and is expected to fail.

**Cost.** The honest prover of the second run loses the same standing.

**Test.** `a_lease_that_is_excused_for_a_doubt_costs_its_record_and_makes_no_batch_late`,
`a_lease_in_doubt_is_paid_or_slashed_by_what_the_absent_coordinator_says_when_it_is_back`,
`a_restart_after_a_coordinator_has_cleared_an_expiry_excuses_nobody`,
`after_a_change_of_members_a_proof_saves_its_bond_only_if_the_old_ones_cannot_deny_it`. The limit is shown by
`a_proof_that_only_a_minority_had_costs_its_bond_while_a_coordinator_is_down`, which is expected to fail.

A restart of only the process, or a reboot before the proof came, [no longer matters](bug-late-proof-excused-after-restarts.md).
