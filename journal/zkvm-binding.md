# A rollup's program is untrusted, so the checker does the binding

The figures in this entry are from the first attempt, commit `21b9819`, on a busy machine. [The port](zkvm-port.md) replaced its chunks with plans.

`docs/backends.md` once proposed one guest with two modes, leaf and merge. That works when the
backend's author writes the guest. Once each rollup brings its own, it would also bring its own
merge, and the network would pay for merges that verify nothing.

## Where a leaf is bound to its task

| option | cost | why not |
|---|---|---|
| One guest of the rollup, with both modes | none | The rollup decides what a merge checks |
| The backend wraps each leaf in a program of its own, which verifies it and adds the task | one more recursion for each leaf: about 480 s of CPU on a leaf of 200 s and up | It adds no soundness: the wrapper can only believe the same output |
| **The guest publishes a hash of the whole task, and the checker and the merge program compare it** | about 8,000 cycles | |

Only the last was built. A guest that does not use the library can publish any output, but only
under its own key. The level in the claim decides which key a proof is verified under, so that is
always a leaf of its own rollup. [The argument](../backends/zkvm/README.md#soundness) is by induction on the level.

The public values are a hash, so the merge program is one source for every vendor, and a contract
would need one Keccak. They also repeat the end state, since `prepare` has no other way to learn it.

## Where the operator's statements go

Coordinators need each leaf's end state, cycles and witness, and may not execute anything.

| option | why not |
|---|---|
| New fields in a submission | Every signed format, the SDK and the Python examples would learn about zkVMs |
| A header as the batch's first transaction | `prove_leaf` gets only its own range of the batch, so it would not see its cycles |
| **Each "transaction" is a chunk: one leaf's statements, then its transactions** | |

No node and no command changed for it. The price is that Coppice counts chunks as transactions.

The commitment covers a chunk's transactions and not its cycles or witness. A rollup's contract
knows the first and not the others. A coordinator that gives a prover altered cycles gets a
rejection, after which the prover asks another.

## Wrong guesses

- *The merge program can be a package of its own.* Two builds in two folders then differed in 13,373
  of 34,232 bytes, even with `trim-paths`: Cargo hashes the absolute path of a dependency outside the
  workspace into its symbols. Inside the library's workspace they are equal. That is what lets a
  reader check `merge.elf` against its source.
- *A backend's self-test is cheap.* After any rejected job the daemon had its backend prove its latest
  leaf and merge again. With OpenVM that is over ten minutes of CPU for each prover, which any
  operator could cause with one false end state. A rejection now starts no test
  (`a_false_job_is_given_back_and_starts_no_self_test`). A job that fails while it is being *proved*
  still does.
- *Every backend can prove a made-up job.* `coppice prover init` calibrated with one, and so failed
  for a zkVM, which proves nothing without a rollup's program.
