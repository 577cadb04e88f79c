# A block in eight round trips, on warm connections

**The problem.** With spans and early custody, `one-block.toml` took 3.63 s for 1.9 s of proving, and release 0.3.0 took 5.6 s. The aim was 0.35 of that release's overhead.
A drill's history showed 10.5 round trips of 150 ms. Over real TCP a network's first block took over 6 s.

| hops of 75 ms | before | now |
|---|---|---|
| Seal to the leaves' start | 9: gateway, members, gateway, leader, append, answer, commit, confirmation, prover | 5: gateway, members, leader, append, prover |
| Last subtree to the crown's start | 3 | 3 |
| Root to the operator | 9 | 8: the verdicts skip their gateway |

**Method.** Release builds, on 16 cores that had priority on a machine with a load of 100 to 260. Provers slept. Each figure is the median of one run of three to five blocks, and
parts were turned off by temporary switches. The machine's disk was so busy that it added 0.2 s to the new code and 1.3 s to the old, so drills with relays kept their data in memory. The first figure above did not.

## Round trips

| `one-block.toml` | seal to final | gain by itself |
|---|--:|--:|
| All | 3.24 s | |
| Without the copy that runs ahead. Leaves still start on the pushed offer | 3.41 s | 0.16 s |
| Without verdicts that go straight to the leader | 3.38 s | 0.14 s |
| Leaves that wait for the confirmed offer: from the moments of the push and the offer, in the second run | | 0.08 s |

In turn with release 0.3.0: 3.24, 3.26 and 3.30 s against 5.56, 5.66 and 5.54 s. That is 0.37, 0.36 and 0.38 of its overhead, so **the aim is missed by about one hop.**

| option | verdict |
|---|---|
| **Apply the uncommitted entries to a copy of the market, and give notice of its offers** | Chosen. The scheduler is a function of the log, so the notices are exact. A copy costs nothing until it is written to |
| Guess the offers as the batch is vetted | Not built. It is two hops sooner, but any entry in between changes who is idle, and a wrong guess wastes eight servers. It would look good only on an idle network |
| **Vetting and ordering in one round: every member sends its verdicts to the leader too** | Chosen. It needs no new record, and the gateway's own way stays as the fallback. The price is a second record, which is a repeat |
| The same by ordering the request first, with the verdicts on the followers' answers | Not built. Replicas agree only on what the log holds, so the verdicts would need a second entry, and that is two hops more |
| Clients send to the leader | Not built. It saves the same hop, but every prover would keep a second warm connection, and older clients would gain nothing |
| Followers tell each other what they have synced, and so learn of a commit with the leader | Not built. It is the missing hop, and by arithmetic gives 0.35. But a follower could then commit for a leader that has lost its disk, and the boot gate's model has no such move. It needs that model first |

Of the 1.35 s that are left, 1.2 s are hops. The rest is hashing, checks and copies.

## TCP

Three regions, at 90, 150 and 220 ms, with lines of 2 Gbit/s and packets of 1,500 bytes. The drills were shares in network namespaces, so that release 0.3.0 could play them too. Each run draws its leader and its gateways, which moves a block by about 0.3 s.

| seal to final, s | first block | later blocks |
|---|--:|--:|
| Release 0.3.0, with `deploy/sysctl/`: two runs | 9.2, 10.1 | 5.67, 4.62 |
| All, with `deploy/sysctl/`: two runs | 3.2, 3.6 | 2.92, 2.65 |
| The same without ballast | 6.3 | 3.11 |
| Release 0.3.0, on stock hosts: two runs | 9.2, 9.3 | 6.63, 7.67 |
| All, on stock hosts whose kernel has BBR: two runs | 3.5, 3.6 | 2.92, 2.77 |
| The same without ballast | 6.9 | 2.62 |
| All, on stock hosts that refuse BBR | 7.4 | 5.92 |

So **BBR on each socket is most of the gain on stock hosts, and ballast most of the gain of the first block.** BBR needs no rights, but its module must be loaded, and many distributions leave it out until root asks.

| option | verdict |
|---|---|
| Set the buffers' sizes | Not built. Without root they stop at `wmem_max`, and no longer grow. Ballast makes them grow, and they never shrink |
| Keep CUBIC's window open with a trickle | Not built. Linux halves a window that goes unused for one timeout, so each connection would have to carry about 1 MB a second |
| Push a crown's children pair by pair, as they are checked | Built in `5815ab0a`, and removed. With it the crown started 0.33 s after the last subtree, in two runs, and without it 0.16 s in one. The places of the machines explain more than it does |
| Warm an operator's connection, and those between workers | Not built. An operator is a stranger until its first batch, and fifteen workers have 180 connections |

## Wrong guesses

- The first drill warmed no prover. A new daemon says hello before it has staked, so its connection was a stranger's until its first offer. `Warm` now brings the hello again, and is tried for half a minute.
- Every pushed offer of leaves was to be a notice. But only a first offer has one, and the seeded simulation found proofs that were paid under a second attempt which nobody had been seen to send.
- A leaf that began on a notice was to hold its claim until its inputs had come. For a daemon without caution that turned a failure into a pass, and the simulation noticed. It now follows the rule of any offer.

## The rules in full

As of release 0.4.0. [Real time](../docs/real-time.md) has the outline, and what a prover must do.

| shortcut | what it saves | code |
|---|---|---|
| Inputs are pushed | the fetch | `coordinator/replica/pushes.rs`, `client/pushes.rs`, `prover/pushed.rs` |
| A delivery is its claim | the wait for the claim's answer | `market/commands/claim.rs`, `market/commands/deliver.rs` |
| A merge starts on a notice | the wait for the offer | `scheduler/notices.rs`, `market/notice.rs`, `prover/session/notices.rs` |
| Leaves start on a notice | the batch's commit and confirmation | `coordinator/log/foresight.rs` |
| Verdicts on a batch, its witnesses or its root go straight to the leader | the way back to the gateway | `coordinator/vetting/express.rs` |
| Connections are warm | TCP's slow start | `protocol/tcp.rs` |

Inputs leave before their offer is confirmed, so they count only if they have the offer's `input_digest`. The daemon waits for 0.5 s, and 1 s more for each 4 MB.
Then it fetches them, and closes the stream for a while.

A bad delivery that is its claim is slashed as any forgery. If its hot key was revoked during the check, it costs only the bond, or the price of keeping it as evidence if that is more.

The machine that gets the first offer of a merge's left child has the merge's notice, if it has announced the capability `notices` and is not slow.
The same goes for a crown and its leftmost child. The notice then names the whole crown, with a slot for each merge of its row.
A few merges are kept for [trials](../docs/scheduler.md) instead. A notice is void if its machine does not win that child, or holds the proof back.

Its gateway sends the notice once each child of the row is accepted, or has passed that gateway's own check. The notice is the `Assignment` that the merge will probably get.

- **It reserves nothing.** The merge runs in the slot that its left child leaves. It waits for its turn like any job, and goes elsewhere if another job has taken the slot.
- **It risks nothing.** If the offer comes before the proof is made, the daemon claims it. Otherwise the delivery is the claim, and the gateway holds it for up to 2 s, until the offer is made.
- **Dropping it is a miss,** whether the offer then lapses or a rival wins first. A crown's counts as two.
- **It may be wrong.** If the log accepts a rival's child, the merge starts again. Reports count the discarded proving in `extra_work`.

**Leaves have notices too.** When a member writes an entry with a tight batch or its witnesses, it applies its uncommitted entries to a copy of the market, and pushes the leaves' offers as notices.
They are the very offers that will come, unless a new leader drops the entry. Leaves that are first offered later bring their offer as a notice with their inputs. The daemon claims only on a confirmed offer.

Once some window is short, each new connection carries filler bytes in doubling rounds: up to 16 MiB for each lane of proofs or batches between coordinators, and 3 MiB for each of a staked prover's slots, counted as 2 to 8 (`Warm`).
The rounds end early on a line that is thin, busy or under 10 ms. A prover pays for them as for any bytes. An operator's connection, and those between workers, are warmed only by their first batch.

The scheduler measures how long claims take, which is 3.5 round trips. A job of a tight batch gets a second machine once its proving and its round trips should be over.
A job is *brief* if its proving takes no longer than a claim.

| the first machine has | the job is raced after |
|---|---|
| a brief job, and has not claimed it | 3.5 round trips |
| a brief merge, and had its notice | 3.5 round trips, or 1.5 and the proving |
| any other brief job | 4.5 round trips and the proving |
| a span | 4.5 round trips and its proving |
| a longer job | 4.5 round trips and twice the proving, or [when it is due](../docs/scheduler.md) |

A window may have no room to find out about a stall. A span then gets a copy at the last moment at which that can meet the deadline, unless races have used half of what the budget can bear.

At round trips of 150 ms, a stalled leaf of 200 ms is raced after about 1.1 s (`scenarios/drills/brief-stalls.toml`).
Each wait has a margin for the claims' jitter. While races waste more than their budget, the waits grow by up to 60%. A machine's first job, and a network's first 48 claims, go by the usual times.

- Each long proof of a tight batch goes to every member, and not only to a majority. Members that are off duty and busy leave the check to the others, unless a notice of one of their own machines waits for it.
- While its inputs are pushed, a daemon starts every call at its own gateway. If that gateway freezes, the calls wait for their hedges.
- An operator's batch takes up to five more round trips if it is sealed within about a dozen of the last. The SDK is then still asking whether that batch would be accepted.
- A tight batch, its witnesses and its root are logged twice. The second record is a repeat.
- On a host without BBR, Linux forgets a connection's speed in each pause, and a block takes twice as long. [The TCP settings](../deploy/sysctl/60-coppice.conf) cure that too.
