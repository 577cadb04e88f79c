# A contract verifies the final proof

## The problem

A certificate is a majority's word. A rollup with a real proof should not have to trust it. A trial had wrapped a STARK with OpenVM's Halo2 circuits, and verified it on anvil.
But no contract tied its 64 public bytes to a program, data and states, the parameters had a known secret, and the verifier was 70 bytes under the limit on code.

## The claim

We feared a hash that the EVM lacks. It is not needed: the claim's id, the batch's commitment and the tree over the transactions are all Keccak. So the contract hashes the root's claim itself, and no key changes.
The BLAKE3 digests, which a certificate signs, are in the claim only as bytes of the settings. The one foreign form is a key: eight BabyBear digits in the claim, and one BN254 scalar for the verifier. The contract converts it, so that it stores each key once.

The depth, the level and the program that must have run all follow from the number of leaves. The caller gives only what is free: the number, the epoch, the end state, the children's ids and the prover.

## The data

| option | |
|---|---|
| The caller gives the root of the transactions | It binds a hash, and nobody need ever see the blocks |
| The batch's data in the call of `settle` | One call, but nodes relay 128 kB, which is four leaves of 157 transactions |
| **`publish` for each leaf, and their commitments in `settle`** | Chosen. A slot of 22,100 gas for each leaf, beside the 1.1 million that its 28 kB cost at most |
| Blobs | Far cheaper, but the guest would have to prove that a KZG commitment and the Keccak tree have the same bytes. That is a new proof system |

## Who settles

A proof names no operator and no network, and this rollup's blocks carry no signature of the sequencer. So with an open `settle` anybody could prove valid blocks of their own, and take the chain. Only the deployer settles.
For the same reason the command takes the blocks from the batcher's own file, and never from a coordinator. The wrapped proof may come from anybody.

## Test parameters

| option | |
|---|---|
| A flag in the rollup's constructor | Whoever confuses the files also gives the wrong flag |
| The rollup knows the hash of the test verifier's code | It depends on the compiler and its settings |
| A list of the ceremonies that are allowed | The safest, but we had no ceremony's files to make it from |
| **The generated verifier refuses in its constructor** | Chosen. It adds nothing to the deployed code. The wrap knows the parameters by their secret, whatever their name |

The trial had a secret of its own. Ours is that of `halo2-base`, which silently writes files with the ceremony's names when it finds none. So one check finds both.
A table of multiples writes them in 264 CPU-seconds. A test compares its bytes with Halo2's.

## The verifier

The trial found that it needs solc 0.8.19, and then has 24,506 bytes. It only names that version. Our 0.8.39 compiles it to 23,438, so there is no second compiler.
With the Yul optimizer solc ran out of memory after 28 s. One run in place of 200 saves 125 bytes, which are not needed.
The generated code ignores trailing bytes and reduces its scalars, so a proof would have other spellings. The contract refuses a word that is not below the order. An honest coordinate is that large once in 2^127.

OpenVM's own contract around the verifier was not used: it inherits the verifier, and so adds to its size.

## The keys

They take minutes and many gigabytes. A cache on disk could go stale, and would still have to be read for each batch. So `--follow` keeps them in a process.
The wrap is its own program, so that coordinators and CPU provers do not compile Halo2, and it runs without the allocator's settings of the prover.

## What ran

No card could be had in over an hour of asking, so a busy CPU made the recorded proofs: 2,460 CPU-seconds for the keys, and about 3,500 for each wrap, at 31 GiB.
Both a merge and a lone leaf wrap under the one verifier. On anvil `settle` took 486,521 gas for three leaves, where the trial's bare verifier took 359,720. The rest is the claim, the storage and loops over bytes, and was not tuned.
The demo's steps ran in three parts: the proofs, the wrap, and the script as a whole with a stand-in for the wrap.
Later `demo 1 4` ran whole, with a real wrap, and settled the first anvil's latest block. It built the backend, the wrap and the guest itself, and was given `coppice` and `coppice-evm`.
That took 9,000 CPU-seconds with its builds, and 83 minutes of a crowded machine.

A test once had `settle` print the state from before its batch. Two reads at one block hash had disagreed, most likely because anvil answers from the state that it is mining.
So `next` and `state` now come in one read, and the state that is printed must itself show the work done.

## A review of the contract

A model that had not written it read `Settlement.sol`, the generated verifier, the merge's rules and OpenVM's root circuit. That is no audit. It found nothing to change in the contract, and one gap beside it.

| asked | answer |
|---|---|
| Is the program bound? | The verifier's inputs are the contract's own keys. The number of leaves picks the leaf's or the merge's, and all three keys are in the claim, which each merge passes up |
| Can a merge that verified nothing be wrapped? | The root circuit requires a successful end, and the deferrals' hook as a constant. With no deferrals' proof it requires that their memory is unchanged. This was read, and no forgery was put to that circuit |
| Is the data bound? | Only hashes of the domain 0 are ever published, and nodes have the domain 1. So no subtree passes for a leaf, and the root fixes the tree's shape |
| Both states? | The first comes from storage. The last is in the claim's id, and again in the output |
| Once, and in order? | The number is in the claim and only rises, so a batch that changes no state cannot be repeated either. A gap in the numbers skips no block, since the states must chain |
| Do two inputs name one field element? | Each byte of the output has its own word. A key's digits are checked, and eight of them are under 2^248. Every word of the proof is below the order, and its length is fixed |
| Can a failed precompile pass? | Each call's status is and-ed into the result, and so is the pairing's answer. Running out of gas reverts |
| Can test parameters get in unnamed? | OpenVM's reader panics at a missing file, and writes none. Its one seeded setup is used for the generator alone |
| **Other parameters that anybody can forge for?** | **Yes.** A ceremony starts from the secret 1, and publishes that file too. It passed our check, so its verifier would have had no guard. The secrets 0 and 1 are now refused |

Left as they are: the constructor takes any verifier and any keys, so a user must compare them, as the rollup's page says. The sequencer can end its own chain with the greatest number, as it can by stopping.
