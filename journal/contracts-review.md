# An independent attack on the contracts

A reviewer who wrote none of [the contracts](../contracts/README.md) tried to break their promises, and read their journal entries only afterwards.
The method was reading, and then a forge test of the promise for each suspicion. All findings below failed such a test.
This was one short review, with no symbolic execution and no real token. **It is not an audit.**

It found no way to take money, to be paid twice or to settle a false state, beyond the stolen keys that the README admits.
It found ways to lock money, and to stop a rollup.

## Findings

| | severity | finding | fate |
|---|---|---|---|
| 1 | high | The coordinators sign an honest checkpoint, and vanish before anybody has its leaves. Anybody may post it. Once it is mature, every saved proof gets `NotLastMature`, and all `held` money is locked for good | **Open in the contract.** The guardian must now also freeze for a checkpoint whose leaves the watcher cannot get |
| 2 | medium | `settleByCheckpoint` had to reach the checkpoint's head in one transaction. With a batch every 30 s and Groth16, an hour's batches take 25.0M gas of the 16.8M allowed. So such a rollup could never use the one call that the guardian protects | Fixed by `stage` |
| 3 | medium | A run of superseded batches had to fit one transaction too: 3,000 took 14.7M gas, and 4,000 took 22.0M. After a longer run nothing could ever settle again | Fixed by `stage` |
| 4 | low | A token that charges the *sender* passed the deposit's check, though the README said that a fee is refused. Each payment then cost the bridge more than it booked, and the last account's escape failed | Fixed: a deposit checks both balances, for 2,000 gas. A fee that begins later is documented |
| 5 | low | A checkpoint's time is that of a finalized block. If Ethereum finalizes nothing for the timeout, a stranger can freeze a healthy network for good. The specification said that an outage stops nothing | Documented |
| 6 | low | The cap does not bound a theft. A mature false checkpoint also takes later deposits: twice the cap in the test | Documented |
| 7 | low | A checkpoint does not name its network. A rehearsal with the same bridge and founders signs a valid checkpoint 1, which shuts out the real one | Documented: one genesis file for a bridge |
| 8 | low | A payment is all or nothing, so a token that limits a transfer's size locks each greater one | Documented |

[`LongUpdates.t.sol`](../contracts/test/LongUpdates.t.sol) tests 2 and 3, `a_token_that_charges_the_sender_is_refused` tests 4,
and [`Limits.t.sol`](../contracts/test/Limits.t.sol) shows each loss that remains.

Two more sentences in the README come from reasoning alone. A watcher must read the latest block, or a pause in finality hides a false
checkpoint until it is mature. And one liar inside Raft can end the network, since the bridge refuses the history that it did not get first.

## Why the contract does not fix the first

The alternatives were argued, and not built.

| option | why not |
|---|---|
| Let an account escape by an older checkpoint | Money that moved in between is paid twice |
| Post the changed leaves with each checkpoint, as a rollup does | It is the only fix that needs no guardian. But a leaf is 36 bytes, at up to 40 gas each: 0.9M gas an hour for 600 provers, ten times a checkpoint. And the bridge could not check them against the root |
| Post only after the leaves have been served | Anybody who has the signatures can post, and an account that is offline still misses its proof |
| **The watcher publishes the leaves, or has the guardian freeze** | |

So "each account gets its money from its own files" holds only if it has fetched the last proof, or the watcher or the guardian does its part.

## Why updates are staged

| option | why not |
|---|---|
| Settle an update that has only superseded batches | It does not fix 2. And the settler's key alone could then skip a live batch, and stop the rollup |
| Let the settler state the hash before its first batch | It does not fix 2, and the contract would no longer notice a second history |
| **Apply the first parts to a staged head and state, which only a settlement makes count** | |

The parts together are checked exactly as one update was. It also lets one certificate of a new committee settle a backlog of any length.
It adds 800 gas to a settlement of one batch, and 1,900 to one of 20. Settling 20 by checkpoint is now 13.9% over the prototype, with 15% allowed.

## What held

These were checked by reading the code against the existing tests.

| attack | why it fails |
|---|---|
| Replay on another chain or bridge; a head from another network or rollup | The domain has the chain and the bridge, and a rollup's id has the network |
| Replay after a committee returns to office | A checkpoint names its parent, and a head stays true |
| A signature's second form; a repeated signer; a member listed twice; an empty committee | Only the lower `s` and 65 bytes are taken, and recovered signers must ascend |
| A coordinator's key as an oracle for digests | The one signing function in `crates/` hashes behind `0x19 0x45` |
| An inner node as a leaf; a head as an account; a proof under an empty root; a leaf in another place or twice | Leaves are 128 bytes behind a type hash, and `paid` is kept by owner |
| An unposted checkpoint, or message 0, against an empty storage slot | It needs a preimage of at least 216 zero bits |
| A claim, an escape and a refund of the same money, in any order and by any checkpoints | Claims and escapes share `paid`. Escapes and refunds take only the last mature checkpoint, which a freeze fixes |
| A freeze in the second of maturity; a second freeze; posting withheld checkpoints | Maturity compares with `frozenAt`, which never moves, and the timeout runs from the signed time |
| Overflow of `withdrawn + held`, of `amount * unit` and of the counters | The first two have 256 bits. Filling and emptying a cap of 2^44 takes 700 years to use up `deposited` |
| Front-running a post, claim, escape, refund or settlement | The first four do the same for any caller, and only the settler settles. A rotation that comes first costs the settler a retry |
| A token's hook that calls `post`, `freeze` or `requestExit`, which have no guard | They move no tokens, and the state is written before each transfer |
| Calling a live batch superseded | The next batch then does not start in the contract's state, unless the skipped ones leave the state as it was |

After the fixes, the tests caught all 113 of `node tools/mutate.mjs`'s changes, Slither had no new finding, and 90,000 calls of the stateful fuzzer with another seed passed.
