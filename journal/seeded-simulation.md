# Whole coordinators in a seeded simulation

**Problem.** A drill plays a few faults a minute and never the same way twice. The bugs that matter
need three faults in the right order, milliseconds apart. `testing/cluster-simulation/` runs the shipped code on a
simulated network, clock and disk: `cargo xtask simulate --seeds N`.

## How it is built

| choice | instead of | why |
|---|---|---|
| a tokio runtime for each process, taking turns | one runtime for all | Openraft and hyper spawn their own tasks. Only a whole runtime can be frozen, or dropped between two polls. |
| our own network | turmoil | It has the same design, but simulates sockets. Our seam between coordinators is a call, which can be lost, reordered and cancelled more freely than TCP allows. |
| the real SDK, daemon and gRPC | calling `Node` directly | The drill's operators, provers and auditor are reused as they are, and retries and failover are tested too. |
| every signature checked | a cache of recovered signers | secp256k1 is about a third of the time (`perf`), and signing cannot be saved. That is not worth a hook in the product. |

None of the alternatives was built. A seed cost 1.4 CPU-seconds (600 seeds in 845, busy machine).
Trees are 1 to 3 levels deep and clocks are read two to four times a second, to keep it so.

**Replay.** Tokio is seeded, but drops a runtime's tasks in the order of their ids, which a whole
process shares. So a crashing node is unplugged first. HTTP/2 reads the real clock, to forget reset
streams and to date its answers. *A wrong guess:* that this would be harmless if a connection's packets
drew no random numbers. Quick runs did repeat, but two runs of 40 seeds on an overloaded machine gave
different digests. Stopping the process for 5 s at a time changed 3 seeds of 12. Now the simulation
replaces `clock_gettime`, its only unsafe code, and the same treatment changes none of 40.

**Looking inside.** A client notices a missing fsync only if the right crashes follow. So on every
tick, whatever any node has applied must be synced on a majority of disks, and a majority that is
well and connected must be making progress.

**Aim.** Faults at random times tore a segment in 4 seeds of 600. Now most faults wait for a delicate
moment, such as a new term or an unsynced blob. The summary counts everything that the code logs.

## What it found

The first version passed 3,000 seeds. The bugs came with longer faults, the check on a sound
majority, rot and changes of membership: four kinds of failure in the first 1,500 seeds. Any change to the code
reshuffles a seed, so each bug has a test of its own.

**History could be left on one disk.** A follower acknowledged an entry, crashed before writing its
history, and came back to a snapshot, which replaced its log. The third node had skipped the entry
by a snapshot too. Then the leader's history rotted, and the entry's chapter was gone for good, after
the loss of one disk. Now a snapshot is not finished until a majority has synced the history that it
stands for (`no_snapshot_stands_for_history_that_only_its_author_has`). Holding back only the purge
leaves a hole on five nodes, since a node that took up a snapshot passes it on. Having the follower
fetch before it drops its log can block the only majority.

**A leader that could send but not hear was never replaced.** Openraft keeps such a leader quiet for
1.2 s at a time. But a heartbeat queued behind an unanswered one still left after that one's 1 s limit,
so followers heard one every second, and their timeouts are 0.9 to 1.2 s. Now, after an append fails,
the next waits for a probe to be answered (`a_leader_that_can_send_but_not_hear_is_replaced`).

**A cold start could wait for ever for a node that had been removed.** Two of three held the entry
that dropped it. One was rolled back and the other crashed, so nobody could tell that the entry was
committed, and the removed node had stopped. Now the leader writes the new membership twice, and a
membership whose predecessor names nobody else settles the question
(`one_disk_is_enough_to_tell_a_cold_start_that_a_node_has_left`). This rests on argument: the gate's
model has no such repeat. A leader that dies between the two entries still leaves the gap open, until
the third node has the first. *A first try* kept the removed node running until every member agreed,
but then it never stops if a member is dead.

**The last founder, wiped, cannot find the cluster.** It knows only the genesis file, and rightly
trusts no stranger. It needs a member under `peers` in its configuration, as a newcomer does. The
simulated operator now writes that when it swaps a disk.

## What it does not cover

TLS, real files and fjall, thread pools, and any shortage of CPU or bandwidth: work takes no
simulated time. Nodes fail, and some censor, but none lies. Drills and `coordinator/tests` cover those.

## The first 10,000 seeds

One failed, and in the simulation itself. In seed 6900 a change of members left no node that could
be spared, and the wipe that was due had no victim. It now strikes a node that already lacks data,
so the fault still happens.

At `aa36e7a`, seeds 0 to 9,999 are all clean: 183 simulated hours and 139,125 faults, with at least
61 s and four faults in each. They took under six minutes on 64 cores.

## Wide seeds and hostile seeds

Seeds below 8,000,000 keep to the faults above. Two later ranges add to them, so that no earlier seed is dealt anew.

| from | adds | and checks |
|---|---|---|
| 8,000,000 | members that fail for good, `old_disks`, 1 to 7 members, changes in a row, half a disk lost, keys that move and go back. From 8,100,000 faults also wait for the steps of a change | that a sound majority serves its clients soon, and that a node without one says so |
| 20,000,000 | a leader that censors provers, and leaves that take up to 30 times their declared work | that a stock daemon loses no stake, and that a forger or a silent staller is slashed on time |

Every failing seed should be a bug, so each check leaves out exactly what [the guarantees](../docs/guarantees.md) do:

- **A leaver may keep running** only while the removed keys, with the casualties that have not heard of the removal, are a majority of an era that one of those trusts.
- **A majority gets its 8 s anew** when a censor and another fault leave no honest one. Half have then failed.
- **A node may name a stolen key as its leader** only if it has had a true leader since its machine rebooted, its anchor lacks the removal, and it was cut off within the last 3 s (seed 9000231).
  Keys are stolen the moment that the leaver exits.
- **A stock daemon may be slashed** if it could not reach a sound majority at some moment of its lease, or if it ran out of time and the winner would have fitted in its lease.
  These seeds have the default `lease_allowance`. With the shorter ones of the other seeds, a failover can cost it a bond.

The first 500 hostile seeds found three bugs: [a censor that nobody else could replace](bugs/barred-censor-blocks-elections.md),
[a leader that nobody watched](bugs/first-leader-unwatched.md) and [a report that came too late](bugs/last-report-too-late.md).
The first 2,300 wide seeds found one: [a newcomer whose fence was refused](bugs/newcomer-s-fence-refused.md).

**A false alarm about an honest slash.** Seed 20000018 slashed a stock daemon that ran out of a lease of 13.8 s, on a job that a rival proved in 7 s. That is a stated limit.
But the check knew a winner only by what the winner had heard, and this one never heard of its win. The check now takes winners from the ledger.
