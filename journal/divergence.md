# Noticing that a replica has gone wrong

**The problem.** The market is a pure function of the log, so replicas agree unless memory rots, a
snapshot is damaged, or a bug makes it impure. Nothing would have noticed: the odd one out would
have gone on serving its own balances.

## What to digest

| option | cost | misses |
|---|---|---|
| The whole state after each entry | a full serialisation, hundreds of times a second | nothing |
| A hash kept up by every mutation | a line in every change to the market, for ever | the field that someone forgets |
| A running digest of events | one hash of what the entry caused | a state that differs in silence |
| **Events each entry, and the whole state each 5 s** | that, and a clone as for a snapshot | nothing, 5 s later |

The clone is digested off the apply path. Checkpoints fall by market time, which is part of the
running digest, so a replica whose clock has diverged is caught by that instead. The running digest
travels in snapshots, so it covers every event since genesis.

## Where to compare

Readings could have carried the digests through the log. But a replica that has gone wrong may
refuse readings, and the market would hold state about itself. So nodes ask each other directly.

A node stops when a majority differs from it, whether or not they agree with each other. If five
split three ways nobody knows the right answer, and all stopping is better than all serving. One
peer that differs earns a warning and nothing more.

`cargo test -p coppice-coordinator --test simulated divergence` flips one bit on its way to a
follower: in a payment, in an announcement that causes no event, and in a snapshot.

**Since then.** A node could serve for 5 s on a silently wrong state. So the whole state is now digested on the apply path,
as often as a budget allows, and [reads wait for that](bugs/diverged-replica-serves.md).

## The checks in full

As of release 0.4.0.

- The market lies in small *pages*, each with a checksum (`pages/`). An entry's digest covers the pages that it wrote, so no command hashes the whole market.
- A read checks each page that it uses against a checksum that a majority has confirmed (`coordinator/replica/checked.rs`). So does a snapshot before it is saved. A mismatch stops the node, and a restart cures it.
- At a *checkpoint*, each member hashes a copy of the whole market in the background, and compares the result. That finds damage which nobody reads. There is one every 5 s, and one when a member returns.
  A node that has loaded a snapshot answers nothing before its first checkpoint.
- A node whose digest differs from a majority's stops, and says why (`coordinator/chores/divergence.rs`).
- History is a hash chain whose head is in the market. So a node can repair its history from any one peer, and need not trust that peer.
  History in memory is checked when it is read. After an upgrade from 0.1, the keys of old rows get that check in one background pass, of up to 200,000 rows a second.
