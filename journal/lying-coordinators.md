# What one lying coordinator could still do

The log was designed to hold only signed things, and that held: altered coordinators that sign false
verdicts, invent or replay commands, read wild clocks or sit on proofs changed nothing, as leader or
follower (`crates/coordinator/tests/simulated/rogue`). They need no switch in the node. Each is a
sound node plus its key, with its peers' calls rewritten on the way. The holes were all beside the
log, and were found by asking of each message who believes it.

## A gateway against its own prover

| the lie | what it cost | now |
|---|---|---|
| An offer with another task | a forgery slash | claims and deliveries sign the terms; a mismatch is refused |
| "Won", for a proof that it dropped | the bond | endings are confirmed |
| "Cancelled", or "not needed" for a claim that it applied | the bond | the same |
| "No such inputs", or a refused work stream | one bond, or all | another coordinator is asked |
| "Busy, come back in a day" | the bond, since no other coordinator was tried meanwhile | the client waits two seconds at most |
| Bonds, rewards or slashes that add up past 2^64 | every bond, since the daemon panicked | its sums saturate |
| "Nonce conflict", for an order that it applied | the payment, signed and made again | the same order goes to another first |

Endings could be confirmed in three ways. Receipts signed by a majority need a second round of
signatures for every job. A second work stream doubles the connections, which are what limits the
fleet. So the daemon reads its own leases from two coordinators, a third of the way to expiry, once
for all that have ended meanwhile. That is at most one short connection for each job, and far fewer
with many slots. If either lists a lease, a third decides, or a liar could have every job done twice.

## Hints

A hint was thought harmless because it only brings a race forward. But the rescuer can be hinted at
too, and so on, until one job holds the fleet. Counting false hints against a coordinator would let
provers discredit honest ones by going quiet and then delivering. So a coordinator may doubt one
lease of a job at a time. Against a rogue that hints at everything, 7 jobs took 27 leases without
that limit and 11 with it. (A first rogue, which hinted only at claimed leases, passed either way.)
A liar can still have each job done once more, and so cost operators the
premium for a contested job, within the fee that they escrowed.

## History

A repairing node copied chapters, answered reads and took final proofs on one peer's word. Now two
peers must give the same bytes. Demanding that always would strand the last copy of anything, and
stop a cluster of three with one node down. So a sole answer is taken if nobody contradicts it and
a majority has been heard, which means that a minority has failed already.

## The audit

`coppice audit` keeps books that share no code with the market's. A balance does not say at which
entry it was read. Adding that to the API would have been one more thing to take on trust, so a
balance must match the books at some entry between two readings of the totals.

## Left

These were open then. Each has its own entry now: [kept requests](bugs/refused-then-applied.md) and [claims](bugs/kept-claim.md), [hidden leases](bugs/hidden-lease.md),
[made-up offers](bugs/swamped-daemon.md), [short leases](bugs/leases-too-short-for-the-network.md) and [false ledgers](bugs/false-ledger-audit.md).
[The guarantees](../docs/limits.md) say what a liar can still do.

- A signed request stays valid until its nonce is used or its offer is gone. A gateway can keep one
  that it said was refused, and send it later. For a claim that works only while the job still
  lacks a prover. A gateway can also misstate the next nonce to get such a request.
- A gateway can hide a lease from a daemon that has just restarted and so remembers none.
- A gateway can swamp a daemon with offers that it has made up. The daemon starts on each, however
  many, and its real leases go short of CPU. (Found by reading, and not tried.)
- Under the `timeout` and `duplicate` policies a lease is too short to do a job twice.
- The ledger does not hold the signed orders behind transfers, nor past hot keys. One coordinator's
  wholly consistent false ledger shows only against an audit of another.

## Why each of the rest stays

This is the list at release 0.4.0, with its reasons. [The manual](../docs/limits.md#a-lying-coordinator) has the short form.

One liar can still:

- lie inside Raft about what is not yet committed, or as leader order commands to its liking. It can delay a command by some seconds,
  or all of them for as long as it likes, which cannot be told from being slow. Nor can a leader that answers ever more slowly, the longer
  a message is, be told from one behind a saturated link. So it can hold back a bundle over 1 KiB for some minutes, until it is replaced for that;
- give a false estimate, or a false answer to curl, the explorer or `--trust-one`, since reads are not signed. In the SDK and the command line,
  writes, a batch's end and [every amount](../docs/api.md#amounts) go by a majority;
- name an early head of history, so that its client does not notice a restore that loses only later writes;
- if it was once a majority, alone or with other liars, give any false answer to a client that has never seen a later era and hears
  from nobody who shows one, since [that looks like a network that never changed](bugs/former-majority.md). They can also stop a client
  that is given one of their URLs, since it cannot tell which of two signed chains is the true one;
- vote as any member at a URL that the user gave, if that names no address and was never a member's published one. A member's own proxy
  looks the same. So if such URLs give liars a majority of a client's votes, they decide for that client;
- make up a whole network for a client that is given neither the network's id nor a second URL that answers. That client has nothing to compare it with;
- have a prover slashed that does not sign
  its `terms` and confirm endings elsewhere as the daemon does. To the others, that prover has just broken its word;
- hide offers from the daemons that use it as their gateway, for a minute or two. That looks like a quiet market until a daemon asks another coordinator, and moves;
- have about one job in 33 done twice, by falsely reporting that provers' heartbeats have stopped, or delay proofs by half a second, or more under a backlog, while checks are costly.
  Only a prover's gateway hears its heartbeats, and only a wait shows that a checker is silent;
- as leader, give different records to two halves of the others, and confirm both. To catch that would take more than a majority
  for each answer, and any majority must serve
  (`a_leader_that_gives_two_halves_different_records_and_confirms_both_is_believed`);
- as leader of three members, have a false snapshot served for as long as the third is down or silent. To the node that takes it,
  that is [just like](bugs/one-peers-word.md) an honest leader and a third that is gone for good, and then it must serve.
  The liar can also keep the third member from serving, since that member cannot tell the lie from [a fault of its own](bugs/diverged-replica-serves.md).
