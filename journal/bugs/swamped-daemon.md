# One coordinator made a daemon of two slots run 515 threads

**How it showed.** A gateway sent 3,000 made-up offers, and the daemon started them all (`gateway.py swamp`).

**Cause.** The daemon trusted the market to keep to its slots, but hears of the market from one coordinator.

**Fix.** On one coordinator's word it proves no more jobs than it has slots. A few more offers may wait, since the
ending that frees a slot can come late. Beyond that it changes gateway, and the new list ends what was made up. Leases
beyond its slots, from an earlier run that had more, are taken up on a second coordinator's word.

**Cost.** Such leases start up to a second later. A gateway can still keep its own daemons idle, as it can by passing
on no offers.

**Test.** `a_swamp_of_made_up_offers_is_not_started`, `a_made_up_lease_does_not_keep_its_slot_past_the_next_list`
