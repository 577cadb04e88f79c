# One coordinator could have an honest daemon slashed, by keeping its claim

**How it showed.** A gateway kept a signed claim, said that it was not needed, and hid the lapse. It sent the claim in 20 s
later. The daemon held a lease that it knew nothing of, and lost the bond.

**Cause.** A lapsed offer can be claimed late, for as long as its job waits. The daemon checked each ending once with other
coordinators, but they listed no lapsed offers. So it took the offer to have ended.

**Fix.** The market lists a machine's lapsed offers. A daemon that finds one there which it had claimed changes its gateway,
and looks again every 2 s until the offer is claimed or gone. A daemon that starts watches those of earlier runs too. One
that leaves has a majority confirm that it has no slots, since no late claim is granted then.

**Cost.** A new field, `Prover.lapsed_offers`, which is also in the market's state. A machine keeps at most four more lapsed
offers than it has slots, and the oldest ends beyond that. A farewell takes a call to a majority. A daemon that has crashed
and stays down cannot watch, so it may lose that bond, as it would one that it knew of.

**Test.** `a_claim_that_a_gateway_keeps_and_sends_in_late_costs_no_bond`, `a_kept_claim_of_an_earlier_run_costs_no_bond`,
`a_machine_is_shown_each_lapsed_offer_that_can_be_claimed_and_has_only_a_few`,
`a_farewell_that_the_gateway_swallows_is_said_again_elsewhere`
