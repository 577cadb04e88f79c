# A daemon lost twice its `max_at_risk`

**How it showed.** Each delivery came just too late, and the daemon took the next job before the slash
(`over_the_limit.py`). Each restart also gave it the whole limit anew.

**Cause.** A bond stopped counting when its delivery was refused, but the loss counted only from the slash, 10 s
later. And losses were counted only in memory.

**Fix.** A bond counts until its lease has ended. The market lists a machine's expired leases, and keeps what it has
lost and not earned back. A daemon takes both over when it starts.

**Cost.** Two new fields, `Prover.expired_bonds` and `Tally.deficit`; the second is in the market's state. A machine
that has used its limit up stays idle until its owner raises it.

**Test.** `an_expired_lease_is_at_risk_until_its_slash_settles`, `a_restart_does_not_renew_the_limit_on_losses`,
`a_prover_is_shown_an_expired_bond_until_it_is_slashed_and_the_loss_until_it_is_earned_back`
