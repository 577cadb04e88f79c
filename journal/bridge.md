# The bridge's part of the market

**The problem.** [The contract](../contracts/README.md) pays by whatever a majority signs, and its hashes are fixed. So the market must
make, from the log alone, a chain of statements that the contract always accepts and can always pay. Two failures are for good: a wrong
payment, and a statement that the contract refuses, since no other may be signed under its number and the network then ends at the timeout.

`crates/market/src/bridge/` is that part. It has no I/O. [The coordinators' part](#in-the-coordinators) came later.

## Names

| the contract's | here | since the market already has |
|---|---|---|
| a deposit, a `Message` | an *inflow* | a batch's deposit for long proofs |
| `withdrawn` | *cashed out* | the withdrawal of unbonded stake |
| an `Account`, a leaf | a *holding* | accounts, and leaves that are jobs |
| a `Checkpoint` | a *balance sheet* | a coordinator's checkpoints |
| (the design's observation) | a *sighting* | consensus's observations |

## Decisions

Only the chosen option of each was built. The others were argued.

- **`[bridge]` stands beside the frozen keys.** The design adds a field to `GenesisV1`, which is frozen. The id's hash also has no field names, so
  a third optional key could pass for `backends` or `old_disks`. A bridged id is the hash of the plain id and the table, under another domain.
- **Holdings follow `Market::pay`,** the one place where money moves. Every pot counts for one owner, so they add up to the mint by construction.
  Escrow is its payer's. Burnt money is cashed out to `0x…dEaD`. A prepaid handling fee is in no pot and no holding: the dead address may have
  been paid for it already, so counting it for the rollup would owe it twice. It is lost in an escape.
- **A cash-out takes only from the balance,** and needed no rule about bonds. Stake reaches the balance only by `Withdraw`, which leaves what a forgery
  of every open lease would cost, and a lease that may be made good is open. An *escape* does pay bonds out, as it undoes every slash since its sheet.
  Cash-outs to zero, the dead address, the contract and the token are refused.
- **Sightings have serials.** Ordering them by block time would lock out for good a member whose node once named the far future. With no order, an old
  lie could be logged again, and members that were wrong at different times would add up to a majority.
- **A sighting carries the contract's `checkpointTime`.** `Quorum::reached` alone, as designed, is not safe: it bounds the time from above only. With two
  members down and one naming the time 1, a rotation is dated before the deployment, and the contract refuses it for good. A quorum must agree on that floor.
- **A sheet is cut only while a quorum sees its parent as the contract's latest.** That one condition settles the last sheet, keeps one pending at most,
  and stops a restored market from cutting a rival. The hour is counted from the agreed floor, so the market keeps no time of its own.
- **The cut takes the map of changed holdings, in constant time,** and payments go on into a fresh one. Only *readings* hash, 256 each. Hashing on every
  command would make a repeated request change the state, and put milliseconds before clients' answers.
- **Places in the tree are given in turn, for good,** so a tree only grows and a change costs one path. A tree sorted by owner moves at every new account.
  A part has 2,048 holdings of 36 bytes, by place. New owners come in order, so the logs need no places. Parts of 256 would take 79 transactions for 20,000.
- **Proofs come from the chain's logs** (`PublishedHoldings`), and not from coordinators. A claim needs a sheet that is a day old, and the market has only
  its latest tree. So cash-outs exercise the escape's code daily. It also sees two false sheets that the contract cannot: a wrong root, and a total that falls.
- **The market itself holds back a rotation.** The design left that to each node. The market refuses the joint stage's endorsements until a settled sheet
  names the incoming members, and no era begins without those. Naming them while they are *learning* strands the contract if the change is given up.
- **An incoming member is not ready until it has sighted the contract.** The design lacks this. A joint stage cannot be given up and needs both majorities,
  so newcomers without a working Ethereum node would stop all sheets, and end the network a week later.
- **A freeze refuses every order and new batch,** and ends credits and sheets. Open batches finish, and their rewards are worth nothing. Members may still change.
- **Without a bridge** the state has one `None` and one zero total, and a payment, an order, a batch and a reading each test that `Option`. This was not timed.

## What it shows

`tests/market/bridge/` plays against `testing/chain`, a model of the contract on a chain with reorgs. In each of 1,000 seeded runs of 300 steps a minority lies in concert, in seven ways.
After every step the contract's balance is exactly what it would owe, whichever sheet turned out to be the last mature one, and the credits are a prefix of the
finalized inflows. Each posted sheet equals a replay of the ledger. At the end everybody escapes twice, gets what the ledger gave it, and leaves 0.

| runs with | | runs with | |
|---|--:|---|--:|
| a reorg that drops an inflow; a sheet | 961; 683 | a forger slashed; a staller | 830; 909 |
| a new era | 945 | a span that wins; a prepaid fee | 757; 682 |
| a hand-over with escrow | 702 | an abandon that leaves escrow | 807 |
| a cash-out claimed | 440 | a freeze that the market sees | 91 |

The first version passed with **no** staller slashed and **no** prepaid fee in any run: its lease clock hardly moved, and its proofs had no size. So the test counts these, and fails under 50.

Fourteen bugs were planted by hand, one at a time. The seeded runs caught 8, and the stories 5 more. The last, a `Withdraw` that ignores open leases, survived:
a bond cannot be unbonded anyway, and only a forgery costs more. The story now has a forger, and catches it. The floor of the time first matters in seed 713.

`contracts/vectors.json` has a real market's three sheets, with a rotation. The real contract takes them, pays every claim, escape and refund, and ends with 0.

| with 20,000 holdings, in ms | medians | worst |
|---|--:|--:|
| a sighting that credits 256 inflows | 0.9 to 1.4 | 5.1 |
| a sighting that cuts or settles a sheet | 0.01 | 0.2 |
| each of the 79 readings that hash all holdings | 0.3 to 0.6 | 1.4 |
| a reading that hashes 256 scattered ones | 2.4 to 3.1 | 3.1 |

These are three runs of `apply` and `Page::seal` in the optimised dev profile, by the wall clock of a busy machine. The aim was 50. The test counts the steps, and no time.

## Limits

- A new account has 16 free orders, and a whole balance leaves free. So one `order_fee` can buy about six new holdings, each 1,200 gas for the relay. No holding is ever forgotten.
- Money that arrives between the signing of a whole balance's cash-out and its turn makes it an ordinary one, which needs the fee. The wallet must sign again.
- A *transfer* to an address that cannot be paid was accepted [until 0.5.0](bugs/transfer-to-the-bridge.md). A mistyped one still is.
- `compare_with_chain` knows two sheets, so it cannot judge an older one. A restore loses what came after the last posted sheet.
- The market's seeded runs have no restores, give-backs or amendments: the cluster's do. The model has no timeout or cap. The vectors have no sheet of several parts.

## In the coordinators

[The manual](../docs/replication.md#following-ethereum) has the protocol. The pure part was read line by line before it was wired up, and no wrong payment was found in it.
As above, only the chosen option of each decision was built.

- **A barred node logs no reading.** The plan only kept it from serving. Then a power cut to all, with Ethereum away, would have run the lease clock while
  no prover could deliver, and slashed every holder.
- **A barred node confirms no peer's answer.** It still votes in Raft. So without this, one restored member whose Ethereum node was restored too could have
  had the others' confirmations, and served alone.
- **The evidence of a recent block is kept beside the watermark.** The plan let any start with a watermark serve at once. But a barred node passes its gate, and so
  gets a watermark: one more restart, with Ethereum out of reach, would have let a restored network serve. A file on disk would be restored with the disk.
  The mark itself is frozen, so the flag lies in the zeros behind it.
- **Only a node that has caught up loses that evidence.** Each restart replays its log from a snapshot, and lacks the latest sheet for a moment. Beside a stalled
  Ethereum node it would never have served again. A read barrier tells lag from loss, and also gives a serving follower half a second before it hangs up on its provers.
- **The judging never waits for Ethereum.** It is a task of its own, over the last answer.
- **One poll a second suits both chains.** A block that has been read costs one request, and a sighting is logged only when it is news: each 6.4 minutes on Ethereum.
- **Parts are asked for by link,** and not by index. The client walks back from the signed sheet, checks each part as it comes, and trusts no count.
- **`resume` and `rollback` do not refuse.** They say that the bridge decides, and the node refuses. Whether a backup has a sheet shows only once its log is applied.
  A comparison of times would be wrong on a trial chain that runs ahead of the clock.
- **A sighting is not a frozen type.** Like a reading, it is read only under the rules that logged it, and reaches neither history nor a client.
- **Certificates during a rotation** name the contract's committee, and the SDK still asks only the present members. That is enough unless a change replaces most of them.

### What that shows

The cluster's simulation draws a bridge in its seeds from 300000000, with any other kind of run. The aim was 1,000 seeds. **Only the first 100 were run,** at about 14 s of CPU each
on a busy machine. None broke a promise about money. The first 40, which are the check's, had these cases:

| | times | seeds | | times | seeds |
|---|--:|--:|---|--:|--:|
| a finalized deposit | 28,803 | 40 | a reorg drops a deposit; a sheet | 3,648; 42 | 40; 16 |
| a sheet; a rotation | 286; 28 | 37; 16 | an outage of Ethereum nodes | 62 | 36 |
| a cash-out; a claim | 831; 395 | 40; 35 | a lie, in six ways | 101 | at least 12 each |
| everybody leaves with its due | 32 | 32 | a rollback ends the network | 4 | 4 |

Two of the 100 stood still for 8 s beside a sound majority.

- **300000057 was the bridge's.** A node that needed its operator's word said only that it lacked a sheet, so nobody gave the word. It now says both.
- **300000069 was not the bridge's.** A leader's path dropped long packets, and [it did not notice that of followers that waited for snapshots](long-pings.md).

Three planted bugs were caught: one member's word credits a deposit (seed 300000002), a market that lacks the latest sheet serves (300000028),
and a restart clears the bar (a test of its own).

Not shown: no simulated prover cashes out, so only the market's own tests have a bond that tries to leave. The simulation has no disk that is an hour old, and no upgrade.

## How a coordinator follows the contract

As of release 0.4.0: [later a majority had to sight a thing at once](majority-at-once.md). It reads the contract once a second.

| | what happens | where |
|---|---|---|
| sight | Each member logs a *sighting* of the finalized block: its time, the next 256 deposits, the latest sheet, and any freeze | `coordinator/bridge/observer.rs` |
| credit | The market credits the next deposit once a majority has sighted the same one | `market/bridge/inbox.rs` |
| cut | Each hour of Ethereum's time, once a majority has sighted the last sheet, the market cuts the next. So at most one is pending | `market/bridge/sheets.rs` |
| sign | On request, each member signs the pending sheet, as a [confirmed](../docs/replication.md) answer. `Client::pending_sheet` collects a majority, and anybody posts it | `coordinator/gateway/bridge.rs` |

The contract may have paid by its latest sheet. So each node holds that sheet against its own market (`coordinator/bridge/cross_check.rs`). A node that is *barred* serves nobody,
confirms no peer's answer and logs no reading, so no lease runs out. It still follows the log. `/readyz` says why it waits.

| a node is barred | until |
|---|---|
| after a start with no [watermark](../docs/recovery.md), its first too | a block under ten minutes old agrees with its market. Restarts do not help, and once it has that evidence they do not undo it |
| while its market lacks the latest sheet | it has caught up |
| if it has caught up and still lacks that sheet | its Ethereum node says otherwise. If that node is true, the network was restored from before the sheet, or the sheet is false, and the network has ended. No `--trust-disk`, `resume` or `rollback` overrides this |

A newcomer is not ready before it has sighted the contract. Once the change is joint, the market cuts a *rotation*: a sheet that names the incoming members, and
that the outgoing ones sign. The new era begins only when Ethereum has finalized it, which takes up to half an hour and needs a relay.

From the rotation's posting, certificates name the incoming members. If those who stay are no majority of them, certificates wait for the new era.
