# A rollup counted on the provers that object to it

**Found by** an independent model, playing the tests of [refusals](shares-of-unwilling-machines.md) with objections in their place.

**How it showed.** 175 of 200 provers object to a rollup, and the other 25 are enough for it. Beside a neighbour, 6 of its 8 batches were late.

**Cause.** Its reach left out only the unwilling. So it lent a share, and kept room, on machines that cannot prove it.

**Fix.** A prover is beyond a rollup's reach for as long as its overruled objection is remembered.

**Wrong guess.** That it is enough to leave it out while it is suspended. The first suspensions end between two batches, and 2 of the 8 stayed late.

**Cost.** A prover that failed once by accident is not counted on for a while, though it gets jobs. A refresh reads the fleet, and up to 32,768 machines more.

**Left.** A rollup that rests has a reserve only if machines refuse it by name. Before its first objection nothing is known.

**Tests.** `a_rollup_does_not_lend_a_share_of_machines_that_object_to_it`, `machines_that_object_to_a_rollup_are_not_its_room`.
