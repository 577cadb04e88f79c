# The bridge believes a majority, after a dispute period

A slash costs only play money. For stake to be a token, a contract must hold it, and must pay by a ledger
that it cannot see. [The contracts](../contracts/README.md) are that side alone: the coordinators do not use them yet.

## What the chain checks

The other systems' figures are from their sources and documents.

| option | model | why not |
|---|---|---|
| Every lease and delivery | Boundless: 149,000 and 117,000 gas | 136 million gas for the 511 jobs of one batch |
| A proof of the ledger's steps | Succinct | The market, with its scheduler, would have to run in a zkVM |
| **A majority's signatures, a dispute period and a guardian** | Hyperliquid's bridge of 2023 | |

The price is that three stolen keys take everything if the guardian is late. A rate limit, as in dYdX, would not help,
because the escape must have none: a thief would post a false checkpoint and fall silent. A cap bounds what can be taken at once instead.

An account's leaf has a `withdrawn` total that only grows, and the bridge keeps what it has paid, as in
1inch's cumulative Merkle drop. So one leaf serves for any number of withdrawals, and for the escape.

## Encodings that the market can compute

A throwaway prototype came first. Reading the market against it changed these. The alternatives were argued, and not built.

| | the prototype | now | because |
|---|---|---|---|
| A checkpoint's time | The market's clock | That of the last finalized block that the market has read | The market [survives a majority of wrong clocks](clocks.md). One checkpoint dated next year could not be posted, nor any after it, and the timeout would end the network |
| The accounts tree | Any Merkle tree | Leaves in order of first credit, in RFC 6962's shape | Anybody can open an account, so the market may never read them all. In a sorted list each new account moves the others. A sparse tree needs a verifier of our own |
| The ledger's hash | The replicas' digest of events | A hash chain of entries, and their count | That digest is outside the market, and covers log indices and internal events, which no watcher can fetch |
| A committee | Its era and its members | Its members | The era was not signed. A parent's hash already stops replays, and a head stays true in every era |
| A rollup's id | Its registration | Also the network's id | A network with no chain has no bridge in its EIP-712 domain |
| The sum of deposits | Unbounded | At most 2^64 - 1 | The ledger's mint never takes money back, and a deposit cannot be refused |
| Hashes | Three conventions | EIP-712's `hashStruct` for all | One rule to implement, and a library to check it against |

A checkpoint also states its own number, and checkpoint 0 exists from the start. That removed an argument from four calls,
and the special case of a freeze before the first checkpoint.

## Gas

Whole transactions on anvil. The prototype was compiled through the IR pipeline. These contracts are not,
since the compiler from npm is WebAssembly and the check must be quick.

| call | prototype | now | |
|---|--:|--:|--:|
| deposit | 74,100 | 78,463 | +6% |
| request an exit | 53,500 | 54,305 | +2% |
| checkpoint, 3 of 5 | 90,600 | 88,881 | -2% |
| checkpoint with a rotation | 93,500 | 91,705 | -2% |
| checkpoint, 5 of 9 | 108,600 | 103,204 | -5% |
| first claim | 99,800 | 102,453 | +3% |
| later claim | 65,200 | 68,301 | +5% |
| settle 1 by certificate | 78,600 | 75,536 | -4% |
| settle 20 by certificate | 109,900 | 113,524 | +3% |
| settle 20 by checkpoint | 86,200 | 98,166 | +14% |
| settle 1 by certificate and Groth16 | 285,700 | 283,317 | -1% |
| freeze | 27,400 | 27,766 | +1% |
| escape | 101,800 | 103,517 | +2% |
| refund | 70,500 | 79,258 | +12% |

The bridge keeps 216 bits of a checkpoint's hash, so that its time of posting fits in the same slot. A second slot would add
22,100 gas to each checkpoint, or a quarter. Deployment rose from 2.2 to 3.0 million.

## Testing

The stateful fuzzer's model predicts whether each call succeeds, so it also finds a payment that is wrongly *refused*.
The vectors come from viem and not from the contracts, and anvil then plays them.

All 52 forge tests passed at their first run, which proved little. `node tools/mutate.mjs` then weakened the contracts in 112 places,
and the tests missed 5: the reentrancy guards of `escape` and `refund`, and three bounds in constructors. Only the fuzzer caught 2 others,
one of them an `escape` that checks no Merkle proof. All seven now have a unit test.
