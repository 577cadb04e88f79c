# With workers, accepted batches filled every coordinator's disk

**How we knew.** An independent model, testing workers on the programs of 0.2.0, gave three coordinators 400 MiB and one roomy worker each. They accepted 30 batches of 1,024 leaves with proofs of 8 KiB.
After 40,000 jobs all three disks were full, and no batch could finish. The workers had 5 GB free. Without workers the seventh batch was refused.

**Cause.** The market kept one sum of reserved bytes, and a node charged all but 256 MiB of it to its workers. But no worker takes a short proof or witness, a memo, history, a batch's data, a program or a final proof.
And a vote counted the workers' space for a batch's data, or for a program, as soon as the node's own disk had one byte to spare.

**Fix.** A reservation is a `Footprint` of two sums: all its bytes, and those that may have to go on the coordinator's own disk. Every rule of a vote must hold for both, and there is no way to compare only one by mistake.
The own disk's part is the greater of the second sum, and what the workers lack of the first. The gauge of a disk no longer knows of other disks.

A backend declares only its longest proof, and any of its proofs may be short. So each proof counts up to 8 KiB towards the second sum, and so does each awaited witness, which spares a plan a second counter.

| option | why not |
|---|---|
| Two sums that add up, of the placed bytes and the rest | A backend's proof is in either, so it would count twice on a node without workers |
| Work the second sum out from the batches when it is needed | Every group of proofs asks for it |

**Cost.** With workers, a batch of 1,024 leaves reserves about 27 MB of the coordinator's own disk even if its proofs are long, where about 10 MB would do. Without workers nothing changes. The stored state has a step of migration.

**Test.** `crates/coordinator/tests/simulated/worker_space.rs`
