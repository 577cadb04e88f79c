# The history checker counted an excused lease as live

**Found by** the whole-cluster simulation, seed 30820111. The second fault was found by an independent model, reading the check.

**How it showed.** `fickle/3@1/0.0 had 2 live leases under the timeout policy`, after a signed rollback.

**Cause.** The check was wrong. A rollback or a suspension excuses every lease, and the job is offered again. `one_holder` knew only expiry, forgery and a give-back as ends of a lease.

It was also too loose. It took any lease from a job's ninth attempt on for a longest one, which may pass the policy's bound, even if the earlier offers had only lapsed.

**A first fix, too lenient.** A lease whose prover heard that it was excused, or whose proof was refused, counted only at its grant if any fault was in force. In the simulation some fault nearly always is.

**Fix.** The simulation records the tick in which a node first applies a rollback or a suspension, as `Fact::Amnesty`. Only that ends a lease early, and only one that was claimed before it. Seed 30820111 passes. And a lease may be a longest one only after the attempts before it can have had 23 timeouts, or 28 under `duplicate`.

**Wrong guess.** That the prover is always told of the excuse. In this seed its history has only a refused delivery.

**Left.** An attempt that nobody saw counts as three timeouts, and so does a give-back of any cause. A shorter lease that is granted beside a longest one passes, since no client sees when overtime stops counting as live.

**Tests.** `only_an_amnesty_before_the_next_grant_ends_an_excused_lease_early`, `offers_that_lapsed_make_no_lease_a_longest_one`.
