# An amendment's notice runs out while full disks refuse every unbonding

**Found by** an independent model, testing the operator's tools. **It is open.**

**How it showed.** Two of three disks were nearly full when a majority set `unbonding_delay` to 30 days. Every `stake unbond` got `out_of_space` until the amendment was in force, and the stake was then locked for 30 days.

**Cause,** from reading. `market/governance/enact.rs` goes by the lease clock, which runs on while orders are refused.

**A fix to try.** Take unbondings and withdrawals on full disks, as revocations are, or hold the notice meanwhile.

**Test.** The case `notice_runs_on_full_disks`, of the group `open`.
