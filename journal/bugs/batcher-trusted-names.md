# The EVM batcher trusted a file's name, and the network's choice of program

**Found by** an independent model, reading the connectors to proof systems.

**How it showed.** Any file called `ROLLUP-N.proof` made batch N count as verified. And a proof was checked under whichever program a majority named for its batch.

**Cause.** The file's existence was the batcher's only record, and it never pinned its guest.

**Fix.** A receipt beside each proof names the proof's hash and the batch's start, end and tree. A file without a matching one is verified anew, and set aside if it differs. The guest is pinned for every batch, and nothing is submitted under another.
A batch of another program is reported and passed over.

**Wrong guess.** To verify every file again at each start needs no receipts. But a batch can be built only while the node has its states.

**Cost.** A start reads each final batch's record, for a second of each step. Proofs that 0.2.0 saved are verified once more, or reported if their states are gone.

**Tests.** `a_file_counts_as_verified_only_for_the_bytes_and_the_batch_that_were`, `a_proof_of_another_program_is_not_verified_and_holds_up_no_later_batch`
