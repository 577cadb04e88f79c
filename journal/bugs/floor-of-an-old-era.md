# A restored node passed its boot gate under members that it knew to be outdated

**How we knew.** About 1 in 110 of the simulation's restore seeds failed. Two broke `gate_holds`, and eight left a node out of service.
Reading found three more ways to fork. Each case below has a test in `crates/coordinator/tests/simulated/forgotten_members.rs` or `later_eras.rs`, which failed first.

| case | what happened |
|---|---|
| Seed 30,003,034 | The node took its floor from a stolen key, 15 ms after it was shown the later era. It kept that floor when the true members arrived. In the test it then elects a member that lacks a payment |
| Seed 30,003,279 | We guessed that nobody was in reach. That was wrong: a client showed a proof 13 times. The node's answers named the era of its *market*, which had applied nothing, so the client showed a change that the *anchor* already had |
| The eight stops | Stolen keys and restored nodes confirmed the restored anchor, so the node took no member's introduction |
| A backup from the joint stage | The anchor had the promotion, so the proof was no news. The log still had the newcomers as learners, so the gate did not wait for them |
| A rival change | A proof counted only if its serial was higher than the anchor's |
| A restored watermark | The start did not listen |

**The missing principle.** The proof of a later era stopped a node's *answers*. It did not touch what the node had *concluded* from its old members.
Now all such conclusions belong to one value, the transport's `Eras`, and fall when that changes (`consensus/gate/forgotten.rs`).

- `Eras.present` is the latest set of members that is proved at all: by the anchor, by its promoted change, or by a shown promotion. The field `incoming` is gone.
- If `Eras` changes before the gate is open, the node refuses Raft's requests, and learns a floor, a vote and an incarnation again.
- The gate stays closed while the log lacks a proved change, so a second change still finds it closed.
- Only the members of a proved change can confirm the era. That replaces [the rule about keys which it removes](thief-confirms-restored-anchor.md).
- A proof is any promotion that the anchor *lacks*, whatever its serial, unless a rollback came after it. Every old member now endorses a change, and not only the first majority. Clients show all their proofs.

| option | verdict |
|---|---|
| Restart the process when a proof comes | Not built. A node that only lags gets proofs too, and would forget the anchors that it was shown |
| Close an *open* gate when a proof comes | Not built. A member that slept through a change would need every member, or a leader, before it could help to elect one |
| Every start listens unless a leader has a majority without it | Built, and `a_proof_that_a_minority_got_in_an_outage_is_paid_if_the_others_are_back_in_time` failed: three restarted processes came 3 s late, and a proof went unpaid |
| **A start with a watermark listens unless another member is running** | Chosen. Newcomers tell every silent member, so that member has listened. One that holds a proof does not count |
| Take an introduced chain only while too few members confirm the anchor | The old rule, and the cause of the stops |
| **Take it once the known members have been asked** | Chosen. See below |

**The members need the first word, and not the last.** We had rejected this option, since [keys that came and went](stranger-heard-first.md) can continue a chain.
But if any member that answers knows the true chain, the node has it by then, and no forged chain continues it. If none knows it, the old rule did not help either.
The thieves could show the true change that made them a majority, and the node would take them for its members, as it must if they still are.

**Cost.** 3 s when a network of one restarts its process, or when all members that are up restart at once. The switch to a new release does not wait.
A cold start waits for the newcomers from their promotion on, which is about 0.2 s sooner than before.

**Seeds.** The ten failing seeds pass, though any change to a node deals them anew. So do 150 new ones from 30,010,000, and 100 from 9,000,000.
The planted bugs still fail: `later-era-ignored` at seed 30,000,020, and `restored-memory-votes` at 30,000,002.

## What has no fix

A process that is resumed while it runs, a rival change whose members are mostly new, and the same change completed twice: see [the limits of a restore](../restore-limits.md).

## A node from an era that was rolled back

Such a node showed clients a chain that parts from the true one, and a client then needs half the members of each. A client cannot prefer the chain with the rollback, since removed keys
can sign one. But the node holds proof of the rollback as soon as a member introduces itself, because it endorsed that change. It then shows clients no chain.
A node that was down during the rollback [may have no proof](node-from-a-lost-era.md).

## What came after

A model that did not write the fix found two more cases by reading: [a kept proof was not relayed](proof-not-relayed.md), and
[the first chain to be shown won](first-branch-wins.md).
