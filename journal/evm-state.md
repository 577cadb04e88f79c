# The EVM rollup's state is a block hash, and its blocks list anvil's null entries

The figures in this entry are from the first attempt, commit `21b9819`, on a busy machine.

The requirement was that a proof ends in the state root of anvil's own header.

## What the 32 bytes are

| state | what binds the number, the time and `BLOCKHASH` | why not |
|---|---|---|
| The state root | Each block's own data | Nothing joins one leaf's blocks to the next leaf's. An operator could repeat a number, go back in time or invent an ancestor |
| A hash of the root, the number and the time | That hash | It is a header of our own, which no node reports, and it has no ancestors |
| **The block hash** | The parent's header | |

With the block hash, the guest must also compute the transaction root, the receipts and their blooms.
In return every field of anvil's header is compared, and the batcher needs no database: see
[its entry](evm-batcher.md). Only this one was built.

## anvil's root is not Ethereum's

anvil 1.7.1, the latest on npm, hashes its cache of the state as it stands. We saw that in a dump of
its state, where an address that had been sent nothing had an account, and then in its source.

- A cleared slot stays, as a leaf with the value zero. An empty account stays too.
- An absent account that was only *read* gets a leaf.
- An absent slot that a reverted call has read gets a leaf after `anvil_reorg`, and not before. That
  depends on a flag in the cache, which the reorg resets. **So the root is not a function of the
  parent's root and the block.**
- Block 0's header has the root of an empty trie.

Later versions in Foundry's repository leave zero slots out.

| option | why not |
|---|---|
| Ethereum's rules, and traffic that avoids these cases | Cleared storage and reverts are the point of the traffic |
| A second set of rules that imitates anvil | No function of the state can, and each release of anvil would need another program |
| Let the witness say which null leaves exist | Then two witnesses give two roots |
| **Each block lists the null entries that it keeps** | |

The list is part of the batch, so the result is again a function of the parent and the block. The
guest requires each entry to be null, and shows the EVM an empty account as absent, so the list can
change no balance, nonce, code or slot. The batcher finds it by asking anvil about each null entry
that the block has read. That works as long as our revm 43 reads all that anvil's revm 38 does.
It did so for 12,000 calls of random contracts, with gas that ran out anywhere. The check runs 600.

One difference is visible to a transaction, and is left: anvil refunds gas for an EIP-7702
authorization by an account that does not exist. We read that in the source, and did not run it.

## The trie

| option | why not |
|---|---|
| `reth-trie-sparse`, or the tries of RISC Zero's zeth | On crates.io the first is an empty placeholder, and the others are absent |
| `alloy-trie` alone | It builds a trie from all its leaves, and cannot change one that is partly known |
| `ethrex-trie` 31 | It adds 45 crates to the guest's 135, with a second Keccak, RLP and hash type. It loads missing nodes by path and not by hash, so a witness cannot be gathered in one run |
| **270 lines on `alloy-trie`'s node encodings** | |

`ethrex-trie` was read and not built. Ours is compared with `alloy-trie`'s builder on random changes,
also with each node of the witness missing in turn.

## The sibling of a removed leaf

When a branch is left with one child, that child takes its place, in a way that depends on its kind.
`eth_getProof` gives only its hash. Assuming a kind would let a prover choose among roots, so the guest
requires the node.

1. A leaf or an extension appears in the removed key's proof *after* the block, with a longer key. The
   batcher tries each suffix. That needs all insertions to come before all removals.
2. A branch appears there only by its hash. The batcher searches for any key whose hash starts with the
   branch's path, and asks for the proof of that key's absence. A path of *n* nibbles takes 16^*n*
   hashes, and it gives up above 8.

The search alone would do for small tries. Among a million slots two share 10 nibbles, so it would
not for leaves. anvil 1.7.1 removes nothing, so this is tested against a node made of revm's own cache.

## Wrong guesses

- *anvil's roots are Ethereum's.* An earlier trial had checked its proofs on blocks of transfers, where they are.
- *96 slots are enough to meet a sibling that is a branch.* None was, and the test's own count showed
  that. It now has 192.
