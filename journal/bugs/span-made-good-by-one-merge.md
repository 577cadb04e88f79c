# A stalled span can be made good with one merge

**Fixed for the recursive stand-in and Plonky2, and open for OpenVM.** No batch is late for it, and nobody is paid twice. But a staller keeps its bond too cheaply.

**How it showed.** A client claimed spans of 31 and 15 jobs, proved nothing, and let both expire. Two honest daemons proved them in smaller pieces.
The client fetched the two accepted children of each top, and merged them under its own name. Both leases were discharged, and it lost nothing.

**The cause.** A proof binds the prover of its top only. Making good asks whether the work got done, and for a single job that is the whole job. For a span it is one merge, if rivals have had the children accepted.
The miss still goes on the machine's record, the staller earns nothing, and no proof saves the bond once the batch is late.

The same works before the expiry, while the span is overdue and raced. So no rule about *late* proofs can close it.

| option | |
|---|---|
| Refuse a late span whose children are accepted ones | It raises the cost to three merges, and no more |
| Let no span be made good | An honest server that is paused for two minutes would lose all its bonds |
| Give a proof only to those who lease its parent | An accomplice would pass it on, and the stand-in's final proof carries every seal |
| With a late span, ask for the prover's own proof of one leaf, drawn after its delivery | *We thought this the cheapest that works.* But the staller then proves that one leaf. It needs a commitment to the whole row first, and a second round |
| Split each job that a rival wins off as a lease of its own | Sound under any system. But a lease would begin that nobody had claimed, and a storm would store every inner proof twice |
| **Require one prover throughout** | Chosen. *We had written that a real proof does not show who proved its children.* It does: its id is a hash of its claim, which has its prover and its children's ids |

**The fix.** A delivery is checked against a `SpanTask`: the top's task and all inner ones, as the offer listed them. The stand-in compares the seals that it carries.
Plonky2 works out each inner id from its task, and compares the top's children. A proof that fails is a forgery, as a rival's proof of a single job always was. The evidence keeps the inner tasks, so the audit repeats the check.
The verdict's digest still covers only the top, since the lease fixes the rest, and every node would otherwise hash 31 tasks as it applies each span.

**A trap.** A delivery that is its claim named only its top's task. A crown that began on a notice, over a child which then lost its race, had been a valid proof, and would now have been slashed.
So those terms also name the row's inputs, and such a delivery is refused with `wrong_terms`.

**Why not OpenVM.** Its claim has a Keccak commitment to the job's transactions, and a task has only a hash of that and of the cuts. A proof's envelope opens the top's, and no inner one.
The envelope cannot grow, since programs of 0.3.0 must read it. What would work: the backend gives the daemon the row's commitments, and the delivery carries them under the prover's signature.
That needs a capability for each backend, or a daemon with the older program would be slashed. It was not built.

Tests: `a_span_that_takes_in_a_rival_s_leaf_is_slashed_and_the_audit_agrees`, `a_delivery_claims_a_span_only_over_the_row_that_it_names`, and the conformance kit's span with a rival's job.
