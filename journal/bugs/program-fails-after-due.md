# An operator's program could have honest provers slashed

**Found by** an independent model, [reviewing the zkVM](../zkvm-review.md).

**How it showed.** A leaf passes its execution, and fails in the proving after its lease is due, for all but the operator's friend. The friend proves it, and the others lose their bonds.

**Cause.** [An objection](../objections.md) was free only until due, so that a program's leaf would have a bond at all.

**Wrong guess.** That this bond protects the batch. A liar could always hold a leaf until just before due, for nothing. Under `race` the job then goes to another machine, whether or not the liar holds on.

**Fix.** An objection costs no stake until the expiry. On an overdue lease it is a miss, as a stall is. If another account proves the leaf, before or after, the objector is suspended from the rollup, for twice as long each time.
Older daemons send that objection already.

**Cost.** A staller on a program's leaf can now trade its bond for that suspension. No rule can slash it and spare the operator's victim, since both send the same requests at the same times.
Without races its job waits until the expiry and not until due, which is up to half of the job's time to spare.

**What has no fix.** A prover that runs out of time is slashed if the winner was quick. That can be an honest one, beside a far faster machine or a friend that has proved understated work beforehand.
Again the log is that of a staller. To spare it too would take the bond off every job of every rollup, and no suspension could stand in, since slow provers are common. So it is for the backend to declare its work truly, as the zkVM's does by counting cycles.

**Tests.** `an_objection_at_the_last_moment_saves_the_bond_and_suspends_its_prover_though_a_rival_has_won`.
`an_objection_is_free_though_a_friend_proves_the_leaf_but_for_a_miss_on_an_overdue_lease` demanded this slash, and now demands none.
