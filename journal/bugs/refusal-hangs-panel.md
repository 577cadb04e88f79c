# One prover that refuses a rollup hung its panels

**Found by** an independent model, testing the market.

**How it showed.** A hard job never got its overtime, and an endless one was never shown as failing.

**Cause.** A member that could not take the job was taken to wait for room, and in overtime such a member is awaited without end.

**Fix.** A member with no willing machine counts for nothing. One that is barred keeps its time limit.

**Wrong guess.** That it is enough to count a refuser as silent. No job of a rollup that half the fleet refuses would then be failing.

**Cost.** A panel's odds hold among the willing provers only.

**Test.** `provers_that_refuse_the_rollup_hold_up_no_panel`.

## The fix showed a sound batch as failing

**Found by** an independent model, testing the fix on real processes. Three farms each stopped their willing machine for 30 s, while another that refuses the rollup ran on. One small prover's give-back was then a verdict.

**Cause.** A stopped machine counted only if all of its prover's had stopped. So those farms counted for nothing, though they were only silent.

**Fix.** A stopped machine always counts.

**Cost.** The market does not keep the time at which a machine stopped. A farm that has retired its willing machine stays silent while its others run, unless that name is announced with other conditions.
If about half of the provers are such farms, an unprovable job is not shown as failing. Before the first fix that held of every refuser.

**Left.** By the code, a farm whose only machine with a needed capability has stopped is not drawn while its others run. That was not staged.

**Test.** `a_farm_whose_willing_machine_has_stopped_is_silent_though_its_others_run`.
