# Each coordinator times a batch's critical path for itself

**The problem.** 1.9 s of proving took 16 s, and neither a report nor a batch's page said where the rest went.

| option | |
|---|---|
| Compute it from history | Every node would agree, for good. But history has only offers, claims and endings, on a lease clock that moves in steps. It cannot tell a check from a commit |
| Have provers sign their proving time into each delivery | The only exact source. But a restarted daemon would sign other bytes for the same proof, and receipts know a delivery by those bytes |
| **Each coordinator notes the moments that it sees** | Chosen. Nothing is stored or replicated, so a restart forgets it. It keeps only the paths of the proved subtrees |

A report must come from clients alone, so a drill observes other moments: it knows each prover's start and end exactly, and sees no check. Both reduce their moments with one function, which walks back from finality.
A walk forwards would count twice the time in which a merge is proved while its children are still being committed.

**What it cannot say.** On a batch's page a proof's upload counts as proving. In a report a queue of checks counts as consensus.

## What the parts include

- The figures are one coordinator's own measurements. Each coordinator knows the last 10,000 batches that it has followed since its start, and answers `not_found` for any other. It has not followed a batch during which it fell behind the log, or its clock was wrong.
- No coordinator sees a prover finish, so `proving` includes the proof's upload. A prover's start is inferred from its claim.
- An error in the `sealed_at` that an operator gives counts as `transfer`. So does the time in which a prover loads and executes a rollup's program before its claim.
