# What users see of the bridge, and the whole on real processes

[The market's part](bridge.md) and the contracts had each been tested against a model of the other. Nobody could found such a network, audit it or try it.

## One word for each thing

The contract and the market had different words. Users now meet *deposit*, *balance sheet*, *cash out* and *claim*. A sheet is *pending*, *posted* and then *mature*.
*Settled* is said of a rollup's batch. "Inflow" is left only in Rust's types: nobody would look for `wallet inflow`, so the ledger's reason was renamed before any release stored it.
The API's `settled` sheet is what the commands call posted, as a majority has seen it finalized.

## The founding

The network's id covers the contract's address, and the contract holds the id. So `genesis new` predicts the address from the deployer's nonce, and `genesis found` checks what was deployed.
The guardian and the periods are outside the id, so `found` prints them. It refuses a timeout under a day, a frozen bridge, and one that already has a sheet.

## The audit

- **A sheet is compared exactly,** owner by owner, when the replay reaches its `entry_count`. A resumed audit has nearly always passed that point, so with an Ethereum node it reads everything again.
  Checking only that no total is too high would have let it resume, and would miss money that a false sheet moves between holders.
- **The chain is read twice.** The sheet comes before the ledger, so that the ledger must be as long. The deposits come after, so that the contract must have all that were credited.
- **A span's reward** is the sum over the jobs under its top that no earlier reward named, so it needs no lease records. But history does not keep a leaf's work, which an operator may declare.

| where a leaf's work could come from | |
|---|---|
| The profile, if the fee is that of equal leaves | Rejected. Unequal leaves can have the same total, so any operator could make every audit fail. The test has such leaves |
| A new field in history | Exact for every system, but it changes a stored type and leaves old batches out |
| **The final proof** | Chosen. The recursive stand-in carries each leaf's work. It costs a majority's read of the profile and the proof for each batch that had a span. A backend's rewards are not recomputed |

## A local chain

The market cuts a sheet each hour of Ethereum's time. A rule for that would have put a number that matters into the genesis file, only for trying things. Anvil's clock runs 180 times as fast instead,
so the market and the contract are unchanged. In one run of `dev --chain` with 600 provers, on a busy machine, it was ready in 10 s, a batch settled 5 s after it was final, and a cash-out was claimed in 51 s.

A chain is not kept between runs. Anvil saves its state only now and then, so after a kill it would be behind what the coordinators had seen finalized, which no real chain ever is.

## What the real processes showed

`crates/cli/tests/binary/money/` has one prover's story, five replacements under load, three kinds of restore, and an escape of 600. All passed when the parts first met. Two faults were found by hand, with `dev`:

- While anvil seals a block, it can answer for the last one with the next one's state. The deployment then saw no code and a used nonce, and gave up.
- `wallet deposit` ended when the block was finalized, a moment before the credit. So the next line of a script could find no money. It now waits for the credit.

Repeats on a starved machine met the first of these twice more. Once a claim was paid and reported as refused: it was tried out against the next block's state, which had the payment. That answer now counts as the node's failure.

The restore's test first restores a backup that no later sheet contradicts, which serves. So it is the contract that stops the others, and not the boot gate.
