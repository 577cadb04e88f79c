# One poster of transactions, with no file

**The problem.** Eleven commands send transactions to Ethereum. Each must get through a kill, a reorg, a fee spike, a pool that forgets and a rival,
and a deposit must never be made twice. Only the chosen option of each decision was built, and the others were argued.

## The design

A caller gives a function from a block to the transaction that is still wanted there. The poster signs that under the sender's nonce *at the same block*.

| option | verdict |
|---|---|
| A file of sent transactions, as most relayers keep | It is a second truth, which a restore or a reorg makes false |
| Alloy's nonce manager, with many in flight | A dropped transaction leaves a gap behind which all wait |
| **One in flight, under the mined nonce** | A resend replaces, and a restart needs nothing. It costs a block for each transaction |

- **One a block is too few for an escape:** 20,000 accounts would take 67 hours. The bridge gained OpenZeppelin's `Multicall`, and 64 payments go together, which makes
  that an hour. A token that bars one account fails all 64, so a group that would revert is tried one by one. The same call looks 256 debts up at once.
- **What the contract would carry out twice is pinned** to the nonce under which it is first sent: a deposit, a creation. After a crash, `--nonce` names that pin,
  and [the chain's state](bad-providers.md) says whether the deposit was made.
- **Logs go by height, and state by hash.** So deposits, sheets and parts from logs are checked against the hash that the contract stores, and a node that
  lacks some gives an error and never a short list. The bridge gained `deployedIn`, or a reader would scan Ethereum from block 0.
- **A founder checks the creating transaction, and not the code.** Another constructor can leave the same code with a made-up `inboxHash`, which `refund` pays after a freeze.
- **A watcher cannot see a theft that adds up.** Only a member knows that, and one that the contract contradicts stops answering. So any member that does not
  vouch for the latest sheet pages, although it may only be down.
- **The settler follows the line back from the latest batch, open or final.** So a rewind orphans batches as soon as it is admitted. It asks for certificates by the members
  that the *contract* knows, so it goes on while a majority of those remain.

## A wrong guess: a block's hash names one state

The first escape of 600 failed with `NothingDue`, at a block where a call had just shown the debts unpaid. While anvil seals a block, it answers reads at the
hash of the last one with the new state: 20 of 34,779 reads of a nonce did. Nothing was paid wrongly, since the contract decides. But a deposit could have been
pinned to its own allowance's nonce, and given up.

Now the poster pins only as it sends. It sends nothing on a look during which the nonce moved, and believes a refusal only at its third sight.

## Trials

`crates/relay/tests/anvil/` and `settlement.rs` run on a real anvil, whose finalized block is four behind.

| | |
|---|---|
| 100 sheets, through about 80 kills, 43 reorgs, 13 spikes of 40-fold, fees over the cap and a pool that forgets | each posted once, by exactly 200 transactions |
| 20 deposits, on the same chain | each made once |
| Four false sheets: minted money, a hidden root, a lowered cash-out, and a theft that adds up | an alarm at the first look. After the freeze the thief gets 0 |
| 600 provers, a void sheet and two refunds | each gets what the last mature sheet says, and the bridge holds 0 |
| 100 batches of each of 3 rollups, with 2 of 5 coordinators down, and a kill, a reorg and a 40-fold fee every five batches | once and in order, in 71 s with their proving. That is one run of a debug build on a busy machine, with `COPPICE_SETTLED_BATCHES=100`. The usual test has 12 |

Starved of CPU, a settler once ended at its start, since a reorg took away the block at which it read its contract. It now bears that as it does later.

`bridge escape --all` took 0.8 s for 60 refunds and 2.7 s for 600, and `bridge freeze` 0.7 s for either. Those are single runs of a debug build on a busy machine,
with ten blocks a second. Nothing was timed against the number of sheets.

## Limits

- Every claim reads all sheets since the deployment. A year has 8,760, and [takes 1,140 requests](bad-providers.md#a-claim-on-an-old-bridge).
- Two commands with one wallet replace each other's transactions, and so does a command one that another program has left pending.
- `bridge relay` and `bridge watch` end with status 5 if the Ethereum node fails as they start.
- The trials know only anvil. No real client's limits on logs or rules of replacement were met. [A proxy](bad-providers.md) plays some.
- A relay's kill in the test drops its future at a random point. The settler's is a SIGKILL.
