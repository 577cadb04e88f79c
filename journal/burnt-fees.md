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

## The amounts in full

As of release 0.4.0. [Economics](../docs/economics.md) has the outline.

| | |
|---|---|
| **Premium** | Half as much again for a *race*: a copy that is offered while the job still has a trusted lease, and so will probably lose. A machine that has lost work in races also gets it on its next jobs of hurried rollups, until that work is paid back. A rollup whose window is too tight to keep pays first, as soon as half a premium is owed |
| **Scale** | The rule `work_scale.SYSTEM` says, in millionths, what a proof system's declared work counts as. For GPUs, 10,000 bills a leaf of 2,200 s as 22 s. Rewards, bonds and fees go by that, and so do leases and quotes until machines are measured. A batch keeps its scale. A machine's price floor is for a declared second, so there a price of 1,000 meets a floor of 10 |
| **Fee** | A batch escrows every reward and premium of its tree, and gets back what was not earned. Its bytes are read only if the balance covers the least that the tree could cost |
| **Hurry or thrift** | By default a rollup buys races for the soonest finality. A `thrifty` one buys none until a deadline is at risk. Neither changes its turn |
| **Deposit** | Disks reserve each job's longest proof. So a backend's batch also escrows `storage_price` for the bytes by which that exceeds the usual proof. If the backend declares neither, that is `max_proof_bytes`: 40,000 a job. It all comes back at finality |
| **Stake** | 1,000,000 to start. Offers stop while less than half of that is free. Machine names beyond the first need that half too, whether staked, unbonding or slashed, and are forgotten once it is withdrawn |
| **Bond** | A job's is the greatest reward among a merge and the leaves under it, or a tenth of the minimum stake if that is less. Each level adds half of that, up to five times from level 8. A lease locks the sum of its jobs' bonds from the offer on, and risks it from the claim |
| **Expiry** | Costs the bond, even if a rival has won the job, unless the prover [makes good](../docs/leases.md#making-good). So can [a late give-back](../docs/leases.md#giving-a-job-back) |
| **Forgery** | Costs ten times the bond, or the minimum stake if that is more. It comes out of all that is staked or unbonding, but for the bonds of other offers and leases. If what is left would not pay `storage_price` for a backend's forgery, that is refused and not kept, and its lease expires |

After an abandon, each held lease keeps its reward in escrow, and one job's deposit stays until the last lease has ended.

They can cost the prover's *record*. A machine that is slow, lets offers lapse or goes overdue is [offered less](../docs/scheduler.md#4-which-machine-gets-the-job), which costs it far more than its bonds.
Trials let it mend that. A machine of many slots that goes down risks all its bonds, but its record counts one miss, unless that is a habit.

Waste has a *ration*. From a job's 17th attempt on, each offer that lapses or is given back counts against its prover. One minimum stake may waste 20 in each `offer_lifetime`, and save up 600.
Beyond that its machines are paused until it is within its ration, for `unbonding_delay` at most. History records such an offer only if it was claimed, and an account has 1,024 such records, plus one for each lease that it has won.

Both prices are 10,000, so 64 MiB in one job burns 640,009, however little work it declares. For the stand-in, `proof_bytes` and `check_hashes` are the rollup's settings.
A backend [declares](../docs/backends.md) them, with 16 hashes for each microsecond of a check. They are zero if it declares nothing, and for a rollup that was registered under release 0.1.

`coppice rollup show` gives the price beforehand. The admission states it as `handling_fee`, and the ledger has an entry of that name straight after the batch's `fee`.

A batch pays for a proof of every job, but a span stores only one. So when a span wins, the price of the covered jobs' proofs and checks becomes prepaid, but for 1,024 bytes each.
That comes off the rollup's next handling fees, and is never paid out. The reserved disk space is freed at once.

**An order's fee** is `order_fee`, 1,000, on top of what the order spends. The ledger has an entry of that name, straight after the order's own if that moves money.

| order | burns the fee |
|---|---|
| `transfer`, `set_terms` | always |
| `faucet`, `register` | never. `register` burns `registration_fee`, 100,000, instead |
| `unbond` of all the stake that no lease has bonded, `withdraw` of all that is unbonding, revoking a hot key | never, so an empty balance traps nothing |
| `stake`, and any other `unbond`, `withdraw` or `authorize` | only if its nonce is at least 16 + the account's leases won + leases expired + forgeries |

A new program also burns `storage_price` for its size. Announcements, claims and deliveries are not orders, and are free.
