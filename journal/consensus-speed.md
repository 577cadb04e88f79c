# Batching, pipelining and failover in the replicated log

Simulated figures come from `crates/consensus/tests/cluster` (five nodes, 3 ms syncs, a paused clock).

## Responses come from the local apply

A follower forwards a batch to the leader, and takes the responses from its own state machine. They
need no wire format, and a client can read its own write. It costs a follower nothing on the clock,
since the commit notice travels beside the leader's reply. A batch is sent again when the leader
changes, so a command may be applied twice. Every command must bear that anyway, because clients
resend, so the log keeps no sessions.

## Few batches, pipelined appends

Unbatched, pipelined appends built a backlog of seconds on a slow disk in our prototype. One batch
at a time would make a command wait out the batch before it. So a batch waits 2 ms (now 6: see
`throughput.md`) for each one in flight, up to 16: about one at a time on a fast network, evenly spread on a slow one.

| appends to a follower | a write through a follower, 150 ms round trips, 20 writes |
|---|---|
| one at a time (openraft's default) | 332 to 536 ms, median 449 |
| **16 in flight** | 305 to 369 ms, median 344 |

The transport may reorder, so a follower holds an append until the one before it has arrived.

`cargo bench -p coppice-consensus`: 200-byte commands, real files and syncs, one process of 8
threads and no sockets. One run, on 32 cores with a load average near 300.

| nodes | clients | commands/s | p50 / p99 ms |
|---|---|---|---|
| 5 | 1 | 1,353 | 0.6 / 2.6 |
| 5 | 64 | 12,190 | 4.7 / 13 |
| 3 | 1,024 | 164,267 | 5.0 / 25 |
| 5 | 1,024 | 126,935 | 7.2 / 22 |
| 7 | 1,024 | 87,989 | 11 / 26 |
| 5, with 128 MB snapshots | 1,024 | 119,096 | 7.6 / 25 |

No run saw an election, even on that machine.

## A slow disk stalled Raft

[The outside check](outside-check.md) saw Raft's thread stand for 11 s on a slow disk. We had told raft-log
to wait no time for more writes before a sync, meaning that it should take only those already queued. But it
looks at the clock first, so it took none, and **every append had a sync of its own**. A leader commits on its
followers' disks and does not wait for its own, so its queue grew to the limit of 1,024, where Raft's thread blocks.

It now gathers for 50 µs, and `writes_that_queue_behind_a_slow_sync_share_the_next` tests it. In a drill of five
nodes and 100 jobs a second, a preloaded library added 400 ms to one node's syncs for a minute. One run each, on
a busy machine:

| the slow node | before | now |
|---|---|---|
| the leader | deposed after 11 s, and applied nothing until its disk was quick again | stayed leader, and kept up |
| a follower | its own writes waited 2.7 s longer than usual, and it left service once | 0.4 s longer |

We first suspected the sync of the directory for each new file, which was on Raft's thread too.
It [no longer is](bugs/slow-directory-sync.md).

## Failover

The longest gap in acknowledgements, half by killing and half by freezing
(`FAILOVER_TRIES=1000 cargo test --release -p coppice-consensus failover -- --show-output`):

| event | median | worst of 1,000 |
|---|---|---|
| leader lost, 2 ms round trips | 1.03 s | 1.20 s |
| leader lost, 150 ms round trips | 1.53 s | 1.83 s |
| follower lost | 18 ms | 24 ms |
| leader hands over, then stops | 30 ms | 37 ms |

Only the second row was measured again after the last change below. Followers wait 0.9 to 1.2 s
before they campaign, so a leader can stall for 0.75 s and stay.

On real processes (`coppice drill`, five coordinators, 100 provers, 30 ms round trips, a load average
near 190), the worst of 20 kills and freezes was 1.38 s for the leader and 126 ms for a follower.

**A bug: the winner was deposed.** At 150 ms, some failovers took 2.4 to 2.9 s. In every trace a
second candidate passed its pre-vote in the round trip between the first one's votes and its first
append. openraft orders ballots by node within a term, so the second deposed the winner, then lost
to the winner's new entries, and everybody sat out another timeout.

| remedy | failovers of 2 s or more |
|---|---|
| none | 6 of 300 |
| a node that has just voted refuses pre-votes for 300 ms (`3f65037`) | 2 of 1,000 |
| **a node that has just been *asked* to vote does, and ignores its own pre-vote's answers** | 0 of 1,000 |

Shorter timeouts would have hidden it, at the price of elections on a busy machine.

## Two more bugs

- **A lone node lost its leader after a second.** We count a leader as gone when no majority has
  acknowledged it lately, and openraft does not refresh that time when there is nobody to ask.
- **A seed did not replay**, though every `select!` was biased and openraft was seeded. tokio's
  `watch` wakes its receivers in an order drawn from the runtime's own generator. Seeding that
  needs `--cfg tokio_unstable`, which `.cargo/config.toml` now sets.
