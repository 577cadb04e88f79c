# Each leaf has its own work, and each batch its own tree

## The problem

A manifest had one `leaf_work`. With `leaf_spread = 0.5` the largest of 256 leaves is about 3.4 times the mean,
so it would be paid a third of its cost and be overdue on every prover. And a batch of ten transactions
paid for 511 jobs.

A backend finds each leaf's work in `describe`, which needed only a field, `Leaf.work_ms`. The stand-in runs
nothing, and its declared work is its difficulty. So the operator must state the work, every prover and checker
must learn it, and an offline verifier must have it without asking the network.

## Where the operator states it

These were argued, and only the chosen one was built.

| option | for | against |
|---|---|---|
| Work in proportion to a leaf's bytes | no new format | a scenario with one transaction has 255 empty leaves, and must still play `leaf_spread` |
| A list in the signed `Submission` | the exact fee is known before the bytes are read | up to 1,024 of a request's 2,048 bytes; a new argument to `describe` and `check_final` that every backend must refuse; history must keep the list |
| **A system transaction, first in the batch** | `describe` stays a function of the transactions, as for a backend; signing, repeats, repair and `check_final` are unchanged | the batch has one more transaction, and a stranger must not choose the first |

## How provers learn it

A new field in `Task` would change every task's digest, and so the signing vectors and every prover written against
`coppice.v1`. A task already holds the profile, so a leaf's task has that leaf's work in its settings
(`Profile::for_job`). For an even batch the bytes are the same as before, and an old prover solves an uneven leaf at the right
difficulty. One that requires a child's profile to equal its parent's declines the merge above it. Our daemon did so.

## The tree

`Submission.depth` is optional and signed. The batch's profile has that depth, and the fee, the handling fee and the disk
reservation were already functions of the profile. `Admission.depth` keeps it for history and the audit.

## The bond

It was the batch's greatest reward. One leaf of 100 times the mean would then raise the bonds of all 511 jobs. It is now the greatest
reward among a merge and the leaves that the job covers, which raises 9. An even batch has the same bonds as before.

## Wrong guesses

- We first lowered the check before the upload to the least that the leaves could be. That would have undone
  `a_batch_that_cannot_be_paid_for_is_refused_before_it_is_read`. The check stays at the registered work, so a light batch needs
  more balance than it pays. A rollup with mostly light batches should register a small `leaf_work`.
- The daemon scaled its latest times by the work of an offer. After a small leaf, whose time is mostly fixed costs, it would
  decline a large one as too slow. It now extrapolates by a factor of 4 at most.
