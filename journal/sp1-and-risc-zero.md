# How SP1 and RISC Zero would fit the backend protocol

[`backends/zkvm`](../backends/zkvm/README.md) does all but the zkVM's own calls, and has been run with OpenVM.
**SP1 and RISC Zero are not supported, and this mapping has not been built or run.** Its names are from the documentation of `risc0-zkvm` 3
and of SP1 4 and 5, and may have moved since.

Both can cut *one* execution into pieces and join them: RISC Zero with `prove_segment`, `lift` and
`join`, and SP1 with shards, which `compress` lifts and joins. That looks like Coppice's tree, but it
does not fit across provers. A segment's claim is about the machine's memory, and has no place for a
prover's address, so a proof could be stolen. And a piece cannot be proved from a range of the batch:
it takes the execution of all that went before.

So use those calls *inside* a job, and join jobs by composition. Write one guest with two modes. As a
leaf it runs its transactions, and as a merge it verifies two proofs of itself. Either way it commits
the task, and the key that it was told is its own.

| | RISC Zero | SP1 |
|---|---|---|
| `identity` | a hash of the image id and the verifier's parameters, with their control root | a hash of the verifying key and `SP1_CIRCUIT_VERSION` |
| `describe` | follow the operator's plan | the same |
| `prove_leaf` | `prove_segment` and `lift` for each segment, then `join`; `ProverOpts::succinct()` does all three | `prove(&pk, &stdin).compressed()`, which is `prove_core` and then `compress` |
| `merge`, on the host | `add_assumption` for each child, and prove as for a leaf, which calls `resolve` | `stdin.write_proof` for each child, and prove as for a leaf |
| `merge`, in the guest | `env::verify(image_id, journal)` | `verify_sp1_proof(vkey, public_values_digest)` |
| `check` | require a succinct receipt, `verify(image_id)`, and compare its journal with the task | require a compressed proof, `verify`, and compare its public values with the task |
| `proof_id` | a hash of the journal | a hash of the public values |
| `check_final` | hash the transactions, then `check` against the root's statement, with the prover and children that the proof names | the same |

- A guest cannot contain its own key. So the merge requires both children to have committed the key
  that it verified them under, and `check` requires that to be the real one.
- Accept only the one kind of proof. Both have a mode for development whose proofs are fake.
- Check the key, and that the execution ran to its end. Leaving out the second was a real bug in SP1.
- A wrap to Groth16 or PLONK is the operator's own step, after `batch verify`.
- If a job cannot be interrupted, prove it in a child process, and end that on `cancel`.
