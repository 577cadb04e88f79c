# What a rollup's contract may take

**The problem.** The settler and `rollup deploy` each had a rule of their own, and three bugs lay between them:
[the left fork](bugs/settler-takes-the-left-fork.md), [a rollback](bugs/settler-after-a-rollback.md) and
[an orphan's state](bugs/contract-pins-an-orphan.md). Each assumed that numbers say what builds on what.

**The rule.** The operator's *line* goes back from where its next batch will start. The contract joins it at the first batch,
numbered no lower than the contract's `next`, that starts from the contract's state. The batch that is still to come counts as one.
From there on the final batches are due. If there is no such batch, the two have parted. `crates/relay/src/lineage/mod.rs` has it, with no I/O.

| question | option | why |
|---|---|---|
| What settles while a rewind is undone? | Nothing | It holds back batches that both forks have, for as long as the operator is away |
| | Nothing above the rewind's `after` | Wrong if that batch is itself an orphan: the batches below it need not be on its line |
| | **What both lines have** | Chosen |
| How are many pages read as one? | Read the rollup again, and compare | It never ends for a busy rollup |
| | **Every number must be there, in no later epoch** | Chosen. Only an abandon changes a number's batch, and the final ones that were read are kept |
| How does a running settler notice a rollback? | Keep nothing | Each step would read the whole unsettled backlog |
| | **Read the last known final batch again** | Chosen. Its admission has its time, so a replacement differs |

Only the chosen options were built. The test plays 2,000 random stories against a model that keeps each batch's whole ancestry,
and follows each way out that a failure advises.

**What is left.** A transaction that is in Ethereum's pool can be mined after a rewind. The settler that sent it replaces it with an empty
transfer, which is a race. One that has restarted does not, since what waits under the wallet's nonce may be its owner's deposit. Only the
contract could close that gap, and it cannot see the network.
