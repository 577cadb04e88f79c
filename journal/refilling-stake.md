# Rewards refill a farm's stake

## The problem

Slashes come out of stake, and rewards go to the balance. A daemon with the owner's key and a `stake` target makes up the difference by itself.
But a farm runs on hot keys, which may not stake. So its stake only fell, until its machines got no offers, with money lying in the balance.

## The decision

The options were compared by argument. Only the last was built.

| option | why or why not |
|---|---|
| A hot key may stake | A thief with a hot key can get the stake slashed. It could then move the whole balance there first |
| The market keeps a target for each account, and splits each reward | It needs no process. But it is a new order, a new field of each account, and a second ledger entry for a reward, which every reader of the ledger would have to learn |
| **`coppice stake refill TARGET --follow`, wherever the owner's key is** | Chosen. The protocol does not change, and it is the daemon's own code, now `Signer::refill_stake` |

Each order carries the nonce that a majority gave together with the stake. So any number of these commands and daemons make up one shortfall once.
The test runs three at a time, and the stake ends exactly at the target.

## Costs

- The owner's key must be unlocked on some machine, though on none that proves. Without `--follow` the command can run from a timer.
- A shortfall lasts up to 10 s after the reward that could fill it.
- It also refills what the owner unbonds, if the balance has the money.
