# A real proof system, and what it showed to be wrong with the interface

**Problem.** The interface was drawn around the stand-in, and only a real system could test it.
`qp-plonky2` 1.6.0 is the one recursive prover that we found to build on stable Rust. It pins exact
versions of common crates, so it is a separate program in a workspace of its own.

## What it costs

`coppice drill backends/plonky2/scenarios/full.toml --backend plonky2=PROGRAM`, three times on a quiet
32-core AMD EPYC at 7a61f83. There were five coordinators and 28 real provers of one thread each, of
which three stall and three forge. Five full stand-in batches ran beside it, and were final in 46 s
at most.

| | first | second | third |
|---|---|---|---|
| Seal to final | 171 s | 166 s | 146 s |
| Check of the final proof (134,820 bytes) | 420 ms | 430 ms | 412 ms |
| Slashed: forgers | 5,000,000 | 5,000,000 | 5,000,000 |
| Slashed: stallers | 80,000 | 85,000 | 60,000 |
| Slashed: honest provers | 0 | 0 | 0 |
| Broken promises | 0 | 0 | 0 |

Alone on that machine, a leaf takes 2.2 s and a merge 4.7 s (`--example timings`), so the tree is
1,760 s of work. We guessed two minutes for the batch. But a whole run used over 3,000 s of CPU. We
did not divide the rest between the coordinators, circuits built 28 times over, and cores slowing
each other down. The keys derived on that machine were the ones committed from another.

## What was wrong with the interface

1. **A merge's commitment was BLAKE3, whatever the system.** The market worked out each merge's
   statement by hashing its children's commitments, and a circuit has to do the same or bind nothing.

   | | cost |
   |---|---|
   | BLAKE3 in the circuit | The merge uses 8,035 of its 8,192 rows. Two compressions are about 2,600 more (our estimate, not built), so every merge would double |
   | Carry the digest as a label that the circuit does not check | Nothing, but the statement would name a commitment that nothing proves |
   | **The system lists its merges' commitments in the manifest** | 8 kB for each full batch, and none for the stand-in |

2. **A proof's id was thought of as a hash of the proof.** Proving is randomised, and hashing a
   child's 135 kB would take 2,100 more rows. So the id is the hash of the claim, which the merge
   works out in 4 rows, and two valid proofs of one task share it. Nothing in the market had to change,
   since it stores bytes by their own digest. Each proof still has one encoding: Plonky2's decoder
   accepts trailing bytes and words above the modulus, so the check encodes it again and compares.
3. **The final proof was assembled from parts.** Here it is the root's proof as it stands, with 84
   bytes in front for what a verifier cannot know: the root's prover and its children's ids.
4. **A state was any 32 bytes.** A Poseidon hash is four field elements, and reducing would give two
   states one meaning. `describe` refuses the others. So does `validate` at a registration,
   [now that it is shown the starting state](bugs/bad-start-state.md).
5. **Admission was free.** Describing a full batch takes the stand-in 2 ms, and this system 405 ms,
   on every coordinator. It also refuses batches, since a circuit has a fixed size.
6. **The lab's forger could prove anything.** The stand-in seals whatever it is told to. A real
   circuit refuses, so the forger relabels, damages, or proves something true of another job.

## A circuit for each level, with the keys in the repository

One circuit that verifies itself would need its own key as a public input, and a check of that
outside the proof which is easy to forget. With a circuit for each level, a key stands for its level
and for every key below. The price is memory: a prover that has seen all nine holds about 1.1 GB.

Each key depends on the one below, so deriving them takes 21 s of CPU. A checker that did so at
each start would be out for that long after each crash. They are 16.6 kB, so they are committed, and a
checker took 3 to 10 MB in the small drill. A prover builds the two lowest circuits before it claims
anything, and the others when it needs them.

## The leaf has one flag

Transactions vary in size and circuits do not. The leaf takes 960 blocks of 56 bytes, and a flag on
each block ends a transaction. Unused blocks need no second flag, as a hash that is never ended is
never used. The elements need no range checks, as the commitment covers them and the verifier
derives that from real bytes. That is 3,936 of 4,096 rows. Half as many would not hold the 157
transactions of up to 200 bytes that a full batch gives a leaf.

## Stopping a proof

Plonky2 cannot be told to stop. Killing the process would throw away its circuits and its other
jobs. But the prover is generic over its hash, so ours looks at a flag before each Merkle node and
unwinds. It cannot act during the FFTs or the quotient, so a merge stopped between
20 ms and about a second after it was told to, in twelve tries (median 0.23 s).

## Can the tests fail?

We took out each of twelve constraints in turn (the verifier, the ids, two for the batch, two for
the index, three for the states, the merge's commitment, and the leaf's two) and derived the keys
again. `src/tests/circuits.rs` caught all twelve. Flipping one bit in each of a merge's 134,820 bytes
gave no proof that passed, and no panic. None of this is an audit: the tests use the stock witness
generator, and would not find a gate that is itself under-constrained. There is no fuzz target,
because `testing/fuzz/` is in the main workspace.
