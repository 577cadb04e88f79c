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
