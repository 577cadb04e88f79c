# A trust anchor, and refusing forks

**Problem.** A node on an empty disk took the founders for the members, and one on an old disk took
the members of that time. A removed key could lead it onto a forged log at a high term. The honest
nodes then elected it, and lost acknowledged writes. `tests/simulated/removed_keys.rs` plays the
thief: before this change the victim followed it in all five tests, within ten simulated seconds.

Two things were missing: a record of who has been removed that outlives the disk, and any check of
Raft's premise that a leader holds every committed entry.

## Who the members are

| option | what goes wrong |
|---|---|
| Check the chain of consents from the genesis file | Removed keys that were a majority of any era can sign another chain from there |
| Ask a majority of the founders | The same keys are that majority, and the honest founders may be gone |
| List the members in `node.toml` | A person must edit every node after every change |
| Save an anchor outside the data directory | A node that was down during a removal has an anchor that still names the key |
| **The anchor, confirmed by a majority of its other members at each start** | See the limits below |

Only the last was built. The anchor is the chain of completed changes, and only chains that pass
through it count. The coordinator neither calls nor answers a key that it shows as removed, in
consensus, repair or the comparing of digests. A missing anchor stops the start: falling back on the
founders would bring the attack back on every new machine.

- **It is renewed when consensus has dropped the leavers,** not when the market's era begins. Until
  then a leaver is a learner, and a cold start waits for learners. So the gate and its model did not change.
- **A node does not count itself** when it confirms. Of three, it and one removed key are a majority.
  Passing the gate takes a majority of the others anyway, so this waits for nobody new. It does count itself where
  the gate settles for a bare majority: a disk that reaches its watermark, `old_disks = 0`, or `--trust-disk`.
- **A member with an older anchor still confirms a newer one.** Otherwise a power cut just after one
  node's renewal leaves a majority for neither.
- **A removed node stops only when a majority's saved anchors show it removed.** Before, removed keys
  together could sign a chain that told an honest node to stop.
- The unsigned rosters that a lagging node borrowed from any peer are gone. It admits newcomers by their consents.

*What failed:* the confirmation first ran on the threads that check proofs, so a backlog would have
kept a node behind the gate. An overload test caught it.

## What is committed stays

openraft takes any id at or below its commit point as a match, and installs any snapshot with a
higher id. So `crates/consensus/src/fork` checks each append, snapshot and request for a vote first.
Entries are purged within 40 s, so the ids alone are kept: the first of each of the last 256 leaders,
in every snapshot. A hash chain would also cover contents, but a snapshot's hash says nothing about
an earlier index, which is the one that the receiver knows. Contents are compared directly while
the entry is in the log, and a snapshot's market must keep every count that only rises.

*What failed:* refusing only the contradicting messages. A forked leader's heartbeats name no entry
that differs, so two sound nodes followed it, applied nothing and never held an election. The sender
of a fork is now shut out for 10 s. Such a heartbeat also named a commit point beyond their logs, which openraft
kept and applied under the next leader, with a panic. It is now lowered to an entry that the node holds.
 And on real processes a node that had refused the majority's fork
then stopped as *diverged*, with advice to empty its disk. Now it stops only if it can follow the leader.

## Limits

- A node that was away while most of its anchor's other members were removed cannot tell their keys
  from a network that never changed. Nothing that it holds can. (Others who were away with it count
  on the thieves' side.) The change could wait for it, but then one dead node would block the removal
  of a stolen key. So an alert names a stale anchor, and the runbook says to renew it by hand.
- A node that is past the gate or counts itself, and is cut off from a removal, can be sent further entries by
  that key. It discards nothing, and the others refuse its log and its requests for votes.
- A present member that leads can put a false state in a snapshot, under true ids and counts, for
  a node that needs one. That node [waits for the others to confirm it](bugs/one-peers-word.md), and stops as diverged.
  Of three nodes with one down, it has to take the leader's word.
- The commit point is in [the watermark](watermark.md), and [reaches the disk](bugs/commit-point.md) within 0.1 s and a sync.

Since then, a removal is [reported complete](bugs/removal-reported-early.md) only when no member can be misled, and
[a cancelled newcomer](bugs/cancelled-newcomer.md) counts as removed. Each era also [proves that it was completed](bugs/learner-s-false-anchor.md).

## A forgotten change, in full

As of release 0.4.0. [Recovery](../docs/recovery.md#the-trust-anchor) has the outline.

A restore of a whole machine brings back an old anchor. So the others remember for it (`coordinator/membership/later_era.rs`):

1. Members show the promotion to every member whose readings have stopped. Clients show it to every coordinator that answers from an earlier era.
2. The node checks each promotion against its saved anchor, and saves the first and the latest. It relays them to the members in that anchor, and shows them to any peer that asks who the members are.
   A newcomer that is not past its boot gate does the same with its own promotion, since it may have voted after its backup.
3. The node answers nothing until it has applied that change. Its boot gate starts again, with the members of that change.

If nobody is in reach, the node waits for [an assurance](../docs/recovery.md#assurances).

The anchor proves only the first change after it, since the signers of later changes may have been removed too. So the node follows later changes provisionally,
and gives them up for a better attested chain (`coordinator/membership/branches.rs`).

A node never serves from a log that lacks its anchor's era. If a restore is meant to stand, a majority signs a [rollback](../docs/recovery.md#generations).
