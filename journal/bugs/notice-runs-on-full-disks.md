# An amendment's notice runs out while full disks refuse every unbonding

**Found by** an independent model, testing the operator's tools.

**How it showed.** Two of three disks were nearly full when a majority set `unbonding_delay` to 30 days. Every `stake unbond` got `out_of_space` until the amendment was in force, and the stake was then locked for 30 days.

**Cause.** `market/governance/enact.rs` goes by the lease clock, which runs on while orders are refused.

**Fix.** To unbond all free stake needs no space, like a revocation. An unbonding keeps the delay under which it began, so the withdrawal can wait for space.
To hold the notice would have let full disks put off the very amendment that mends them.

**Cost.** One more record on full disks for each staked account, and for each bond that comes back.

**Test.** `a_prover_can_leave_however_full_the_disks_are`.
