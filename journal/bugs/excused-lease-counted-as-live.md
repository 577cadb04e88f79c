# The history checker counted an excused lease as live

**Found by** the whole-cluster simulation, seed 30820111. The second fault was found by an independent model, reading the check.

**How it showed.** `fickle/3@1/0.0 had 2 live leases under the timeout policy`, after a signed rollback.

**Cause.** The check was wrong. A rollback or a suspension excuses every lease, and the job is offered again. `one_holder` knew only expiry, forgery and a give-back as ends of a lease.

It was also too loose. It took any lease from a job's ninth attempt on for a longest one, which may pass the policy's bound, even if the earlier offers had only lapsed.

**Fix.** A lease whose prover hears that it was excused, before its expiry or across a fault, counts only at its grant. So does one whose valid proof is refused across a fault, with no ending and no slash. And a lease may be a longest one only after the attempts before it can have had 23 timeouts, or 28 under `duplicate`.

**Wrong guess.** That the prover is always told of the excuse. In this seed its history has only a refused delivery.

**Left.** An attempt that nobody saw counts as three timeouts, and so does a give-back of any cause. A shorter lease that is granted beside a longest one passes, since no client sees when overtime stops counting as live.

**Tests.** `a_lease_that_was_excused_before_its_expiry_makes_room_for_another`, `offers_that_lapsed_make_no_lease_a_longest_one`.
