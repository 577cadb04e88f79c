# The EVM batcher stopped after an abandon, and at blocks that overfilled a leaf

**Found by** an independent model, testing the connectors to proof systems.

**How it showed.** After `coppice batch abandon` the batcher paid for the batch again, and never uploaded its witnesses. And it built one leaf of 69 million cycles for ever, against a limit of 50, with three leaves unused.

**Cause.** Its cursor of uploads had no epoch, and went back only at its own abandons. It cut batches by the count of blocks alone.

**Fix.** The cursor holds only in its epoch. When the backend refuses a cut, the batcher halves the blocks in each leaf, and then the leaves. So it proves the chain up to a block that fits in no leaf, and names that block.
An uneven cut would waste less, but a batch could then not be built again from its start, end and tree.

**Cost.** A refused cut is executed in vain, once for each halving and each batch. A single block over the limit still stops the rollup, since a state is a block's hash: the sequencer's gas limit has to prevent that.

**Test.** `a_batch_that_its_operator_abandons_is_submitted_again_with_its_witnesses`, `blocks_that_overfill_a_leaf_are_cut_again_up_to_one_that_fits_in_none`.
