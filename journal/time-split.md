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
