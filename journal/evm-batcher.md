# The batcher has no database, and its witness is what a run has read

The figures in this entry are from the first attempt, commit `21b9819`, on a busy machine.

## Gathering a witness

anvil 1.7.1 has no `debug_executionWitness`.

| option | why not |
|---|---|
| Trace the block with `prestateTracer`, and fetch a proof for each key | The trace is of another EVM's reads, and has no siblings or headers |
| Run the block, fail on a missing node, fetch it and run again | Quadratic |
| **Run the transition itself, over a source that fetches whatever it lacks** | |

The model is the preimage oracle of Optimism's fault proofs: each request is a hash with a hint. The
guest answers from its witness, and the batcher uses the hint to call the node. So the witness has
exactly what the guest reads, and a test removes each item in turn to show that.

It makes one call for each path, one after another within a block, and runs blocks in parallel. 64
blocks of 79 transactions took 15 s on a busy machine, against some 20 CPU-minutes to prove each.
A node that is far away would need the calls batched.

## Restarts and reorgs

A log of submitted batches would have to be synced before each submission, and reconciled with the
network after a crash in between. But the network already has each batch's start, end and depth, and
those states are block hashes. So each step asks the node which of them are on the chain, and

- abandons the open batches after the last one that is;
- rewinds, if final batches lie after it too;
- builds again, from the node, any batch whose witnesses or proof it still has to deal with.

The price is that building a batch must be deterministic. So blocks are shared among leaves by a
fixed rule, the state's maps are ordered, and a witness is sorted. It also needs the node's old states.
Only this design was built.
