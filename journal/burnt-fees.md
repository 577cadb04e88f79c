# Bytes, checks and orders burn a fee

[The attack](attack.md) left three things open with one cause: they took the coordinators' disks, memory
or time, and paid only provers or nobody. A reward is no price at all to an operator that is also the
prover. So the new fees are burnt. [Economics](../docs/economics.md#fees-that-are-burnt) has the rules.

## Before and after

Against three coordinators of `coppice dev --scenario`, with no other load, at `ab73db6` and `9f3bb43`.
One account ran `coppice prover run`, registered with `--depth 0 --leaf-work 1ms --merge-work 1ms`, and
submitted. The transfers were sent with `examples/python/wallet.py`. `coppice audit` passed after both.

| attack | before | after |
|---|--:|--:|
| Four batches of 64 MiB, proved by their own operator: 770 MiB on the three disks | 0 | 2,560,036 |
| One unit, passed from key to key | 1,000 accounts in 8 s, and no end | stops at the first |
| So 1,000 accounts cost | 0 | 1,000,000 |
| Naming a hot key again and again, with 100 units | 500 orders, and no end | 16 |
| What `rollup show` says is burnt by 511 proofs of 1 MiB and 500,000 hashes each | 0 | 7,665,000 |

The 100,000 accounts of the attack would now cost 100 minimum stakes. An honest batch of 6 MB, with leaves of
10 s and merges of 4 s, burns 1.7% of what its provers earn, and 36% if its proofs are 250 kB. The reports of
`coppice sim FILE --json` are the same byte for byte, on all ten of `scenarios/*.toml`.

The prices are a judgement, since the money is play money: a transfer costs a second of proving, and a MiB ten.

## Batches

| option | |
|---|---|
| Raise the reward with the bytes | An operator that proves gets it back. |
| Burn for each proof as it is delivered | It would cover backends too. But the prover would choose what the operator pays, the escrow would have to cover 511 × `max_proof_bytes` (20 million, for a batch that earns 3.6), and each job would make a second entry. |
| Rent, for as long as a batch is open | Closer to the true cost, but an operator would pay for the network's delay, and could not know the price beforehand. |
| **Burn on admission, from the data's size and the profile** | Known beforehand, and one entry. Each job counts as at least 1 KiB, for the records that it leaves for good. |

### No cap on open bytes

Money bounds nothing for whoever has enough of it, so we looked for a cap that refuses a hog and nobody else.

- **One cap for the network** lets a hog have everybody refused for the price of filling it once, since a
  batch of day-long jobs stays open. That is a cheaper attack than filling the disk.
- **An equal share for each rollup** shrinks with every name, and a name costs what 10 MiB do.
- **A fixed cap for each rollup** is there already: `max_batch_bytes` times `max_backlog_limit`. A hog takes more names.
- Any cap would break the promise that a batch is refused only at its own backlog limit. Those of `scale.toml`
  alone allow 18 GB, and the market does not know how large any disk is.

So there is none, and [SECURITY.md](../SECURITY.md#known-and-open) says so. A price that rises with the open bytes is
the next thing to try.

## Orders

| option | |
|---|---|
| Forget empty accounts | The nonce goes too, and every old order can be replayed once the account has money again. |
| A fee only for paying a new address | Ends the chain of keys, but two keys can pass a unit back and forth for ever, and one can stake a unit at a time. |
| A fee on every order | The simplest. But a prover that holds just its stake could not stake it, one with no balance could not leave, and an operator whose balance a thief had spent could not revoke the thief's key. |
| Free above some amount | A top-up can be one reward, 200. At that threshold one minimum stake makes 5,000 free orders of each kind every two minutes. |
| **A fee on transfers; a few free orders; a free way out** | One price, and no new state: the nonce and the prover's tally already count what is needed. |

The transfer that opens an account pays for its 16 free orders. A reward or a slash adds one, and has left
records of its own. The three ways out cannot be repeated without an order that counts, or a lease.

A wrong guess: that moving *all* of a pot could always be free, staking included. One unit would then go round
from balance to stake and back for ever, in each of any number of accounts. Only the way out is free.

## What it costs honest users

A transfer of the whole balance is now refused, with the amount that is needed. An account that has given many
orders and won few jobs pays 1,000 to stake, and its daemon tops up only once the balance covers that too.
