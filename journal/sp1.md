# SP1 with its interpreter, and a stricter checker than the vendor's

SP1 is the second vendor behind [the shared adapter](zkvm-binding.md). Its keys are the vendor's own, so
its final proof can be wrapped for contracts that are already deployed.

## The executor

On x86-64 Linux SP1 translates a program to native code, and runs that in another process, with the
guest's memory in `/dev/shm`. We built the backend both ways, and ran a guest that touches one page
after another, with a limit of 4 GiB on the job.

| executor | the guest took | after a kill | 10 million cycles |
|---|---|---|---|
| Native, the default | 24 GiB, until SP1's own limit | Its files stay in `/dev/shm` | not timed |
| **The interpreter** | 4 GiB, and was killed | Nothing is left | under 2 s |

The adapter watches its worker's memory, and the native executor's is not the worker's. It could watch
the whole process group and sweep `/dev/shm`. But the interpreter needs neither, runs no stranger's
program as native code, and counts the same gas. Its time is nothing beside the 1,200 s of a proof.
The only switch for it is the Cargo feature `profiling`, which profiles nothing unless asked.

Either executor looks at the limit on cycles only when its buffer of memory accesses is full. A loop
that touches no memory is stopped by the adapter's timeout.

## The checker

A proof that passes the check and cannot be merged would be paid, and would stop its batch. SP1's
verifier accepts public values that were hashed with SHA-256 or with BLAKE3, and compares each element
of the digest modulo 256. The merge program hashes with SHA-256, and the recursion compares whole
elements. So the checker compares the digest itself, and also requires that a proof encodes back to
its own bytes. We found these by reading, and built no such proof.

## The wrap

SP1's shrink and wrap steps need no download, and they took the final proof of a tree of four leaves. So
that proof is in the vendor's form, under its keys. Groth16, the last step, was not run.

## Wrong guesses

- *A small block makes a cheap leaf.* The first price was 900 s and 150 s for each million cycles. A
  leaf of two transactions takes 1,200 s, nearly as much as the 1,310 s that sixteen took in the trial.
- *Killing the worker's process group is enough for the native executor.* See the table.
