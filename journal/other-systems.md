# What real systems do, and what we took

How deployed proof systems compose proofs, how prover markets hand out work, and how large job schedulers
deal with slow workers. The projects move quickly: what is said of them comes from their public
source and documents as of mid-2026, and defaults in a repository need not be those in production.

## Recursive proofs

In [RISC Zero], [SP1], [Aztec] and [Mina], every proof exposes a short public claim about one
stretch of execution: the state before, the state after, and what was executed. A merge verifies
two such proofs inside a circuit, checks that the left one ends where the right one starts and that
both belong to the same program, and exposes the joined stretch. A merge costs the same at every
level, and its children can then be thrown away.

Their published bugs are mostly in this glue, and not in the cryptography. Each became a forgery
that our checker must reject.

| What went wrong | Our forgery |
|---|---|
| SP1 did not enforce its "complete" flag (advisory of January 2025) | a subtree passed off as the root |
| Plonky3 left public claims out of its Fiat-Shamir hash (same advisory) | a field changed after proving |
| SP1's recursive verifier accepted what its native one refused (CVE-2026-40323) | a merge over an invalid child |
| Under-constrained circuits in RISC Zero, found by Veridise | a well-formed proof of a false end state |

**What we took.**

- A *statement* has the same shape as those claims, and a merge's statement follows from its
  children's. The checker takes the expected statement from its own records, never from the prover.
- Each proof names its own prover, as in Mina, so relabelling a stolen proof costs as much as
  proving again. Aztec's one prover id for the whole tree does not suit merges made by strangers.
- A real recursive proof is about 220 kB and takes about 12 ms to verify (RISC Zero's, in the Logos
  project's `cycle_bench.md`). The stand-in can be padded to that size and cost, so that it does
  not flatter the network.

**What a stand-in cannot do.** A hash puzzle shows effort, but cannot vouch for its children. So
coordinators accept a merge only over children that they accepted, and the final proof carries all
511 puzzles, for anyone to check offline. The recursive stand-in carries them in every merge instead, so that
one check covers a subtree, as with real recursion. We use many hits of an easy puzzle, because the time to
find a single hit varies by as much as its mean.

## Prover markets

The field has two layers that do not meet. *Markets* sell a whole proof to one staked prover.
*Orchestrators* split a proof into a tree, over machines that one owner trusts.

| System | Unit of work | How it is assigned | If the prover fails | Who holds the state |
|---|---|---|---|---|
| [Boundless] | whole proof | the price rises until someone locks it | half the collateral burnt, half to a rescuer | a contract |
| [Succinct] | whole proof | reverse auction | its documents provide for slashing | one auctioneer |
| Bento, in [Boundless] | tree node | workers pull | timeout; three retries, then the proof fails | one database |
| [sp1-cluster] | tree node | pushed on a stream | missed heartbeats; three retries | one process |
| [Aztec]'s broker | tree node | workers pull | missed heartbeats; three attempts | one process |
| [Mina] | tree node | not reserved; the cheapest proof is bought | someone else happens to prove it | gossip and the chain |

Of these, only Mina gives merges to strangers, and it has no leases, stake or deadline. None joins
staked leases on single tree nodes, untrusted merges and replicated coordination.

Their issue trackers taught us more than their designs did.

| What users met | What we took |
|---|---|
| Provers lost collateral because their own tools lost track of a lock, or locked too much (Boundless issues 547, 1611, 1697) | Every request is safe to repeat. A prover announces its slots, and finds its leases again after a restart. |
| Work spent on jobs that were already done (Boundless 1304, Mina 7437) | A job is offered to one prover, so nobody competes by being quick. Losers of a race are told at once. |
| Rate limits on polling, even for finished proofs ([Nexus] 1853, 1713) | Offers are pushed on a stream that the prover opens. |
| Earnings that could not be explained (Nexus 1812, Mina 7015) | An itemised ledger, with the evidence for every slash. |
| Each requester wrote its own retries (op-succinct pull requests 745, 957) | Failover and retries are in the SDK. |
| A lock can be held in order to delay a proof (Boundless 70) | A lease is not exclusive once it is due. Heartbeats never extend it. |

From Succinct we also took Ethereum keys, and a delegated key that can work but not withdraw. From
Boundless we took stable error codes, and a bond for each lease. We burn the whole of a slash, so
that nobody gains by causing one.

## Stragglers

If 3% of leases stall, a tree of 511 jobs meets about 15 stalls. Proving every job twice doubles
the cost, and still leaves 37% of batches with a job whose two copies both stalled. So a second
copy must be both selective and repeatable.

- [The Tail at Scale] sends a second request only once the first is slower than most. Our leases
  have a tight *due* time, at which the job is raced, apart from the generous *expiry* that slashes.
- [Dolly] clones small jobs from the start, within a budget. We copy only [the jobs that are behind](../docs/scheduler.md),
  within a budget of 5% of the work.
- [LATE] puts its copies on fast machines, and [BOINC] gives retries to hosts with a good history.
  We choose rescuers by their record.
- LATE trusts the progress that workers report. Ours may lie, so a report can only bring a race
  forward. None of these systems pays its workers; we added that the honest loser of a race is
  never slashed.

## Replication

Byzantine agreement needs 3f + 1 nodes, so five would survive one failure, where we promise any
minority. We use [Raft] for order, and have a majority check and sign everything that moves money,
so that no one node decides an outcome.

Raft assumes that a disk never forgets. [TigerBeetle] and Viewstamped Replication instead keep a
recovering replica silent until the others have told it what it may have promised. An old disk
cannot be recognised locally, so our nodes do that on every start. TigerBeetle also showed us time
as an entry in the log, and the difference between a repeated request and a conflicting one.

[Jepsen]'s analyses find many of their bugs outside consensus: in reads, streams and clients. So
our promises are checked on what clients sent and got back, as [etcd]'s robustness tests do, and
the same checker reads simulated runs, in the manner of [FoundationDB], and real ones.

[RISC Zero]: https://dev.risczero.com/api/recursion
[SP1]: https://github.com/succinctlabs/sp1
[Aztec]: https://github.com/AztecProtocol/aztec-packages
[Mina]: https://github.com/MinaProtocol/mina
[Boundless]: https://github.com/boundless-xyz/boundless
[Succinct]: https://github.com/succinctlabs/network
[sp1-cluster]: https://github.com/succinctlabs/sp1-cluster
[Nexus]: https://github.com/nexus-xyz/nexus-cli
[The Tail at Scale]: https://research.google/pubs/the-tail-at-scale/
[Dolly]: https://www.usenix.org/conference/nsdi13/technical-sessions/presentation/ananthanarayanan
[LATE]: https://www.usenix.org/conference/osdi-08/improving-mapreduce-performance-heterogeneous-environments
[BOINC]: https://github.com/BOINC/boinc/wiki/AdaptiveReplication
[Raft]: https://raft.github.io/
[TigerBeetle]: https://github.com/tigerbeetle/tigerbeetle/blob/main/docs/ARCHITECTURE.md
[Jepsen]: https://jepsen.io/analyses
[etcd]: https://github.com/etcd-io/etcd/tree/main/tests/robustness
[FoundationDB]: https://apple.github.io/foundationdb/testing.html
