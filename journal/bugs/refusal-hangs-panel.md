# One prover that refuses a rollup hung its panels

**Found by** an independent model, testing the market.

**How it showed.** A hard job never got its overtime, and an endless one was never shown as failing.

**Cause.** A member that could not take the job was taken to wait for room, and in overtime such a member is awaited without end.

**Fix.** A member with no willing machine counts for nothing. One that is barred keeps its time limit.

**Wrong guess.** That it is enough to count a refuser as silent. No job of a rollup that half the fleet refuses would then be failing.

**Cost.** A panel's odds hold among the willing provers only.

**Test.** `provers_that_refuse_the_rollup_hold_up_no_panel`.
