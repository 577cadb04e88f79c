# A failover that follows the round trip

**Problem.** When the leader died or froze, writes paused for [1.0 to 1.8 s](failover.md) at round trips of 30 ms. The target is 0.7 s.
Openraft's followers wait out a lease of 600 ms, and then 300 to 600 ms more. Neither can change while a node runs.

| option | pause at 30 ms | at 150 to 200 ms | cost |
|---|---|---|---|
| A fixed timeout of 300 ms, as before | 1.0 to 1.8 s | works | |
| A fixed 75 ms (a patch, not committed) | 0.52 s, the worst of 10 | no leader is elected | |
| Turn openraft's timer off, and run our own detector and pre-vote (commit `21b98197`) | 0.47 s, the worst of 18 | works | About 600 lines. It changes the answer to a pre-vote, which release 0.1.1 must understand during an upgrade. The later cures for deaf and censoring leaders would have to be built again on it |
| **Keep the timer, and campaign early when a majority's pings fail** | see below | works | 170 lines, and no new message |

The last is `crates/consensus/src/peers/failover.rs`. A node of release 0.1.1 refuses the early pre-vote, so a mixed network falls back on the timer.

**Why a ping, and not the heartbeats' silence alone.** Heartbeats come from Raft's own task, which a saturated leader can starve. A ping waits for neither
Raft nor the disk. Followers already pinged four times a second, so the round trip was there to be measured. And a killed process refuses the
connection, so its loss is known at once.

**The timeout** is the longest recent round trip, plus that again or TCP's 200 ms, whichever is more. The longest halves in about 6 s.
RFC 6298's variance forgets a stall within a second, and a starved process stalls rarely and for long. That alternative was not built.

**No rule against split votes was added.** Openraft orders candidates of one term by their ids, and the truce already stops a late second candidate.

**The price.** A leader whose whole process stalls for 0.3 s with no warning is replaced, where 0.9 s was borne before.
So `stalls_slow_disks_and_returning_nodes_cause_no_election` could not keep its cut of 0.75 s, which no failover of 0.7 s can bear. It now cuts for 0.2 s.
A new test keeps the 0.75 s for a leader that sends nothing but still answers.

## Measured

On the simulated clock, the worst of 20 kills and freezes is 0.34 s at 2 ms, 0.47 s at 30 ms and 1.12 s at 150 ms.

`leader-loss.toml` on a shared machine of 32 cores paused for 0.52 to 0.55 s in its last 16 faults, at a load average near 50. Its first 24, at a load average of
up to 93, paused for 0.58 to 1.29 s: slow pings lengthen the timeout, as they should.

## Since then

The timeout for a silent leader is gone again, and the stall of 0.75 s is back in its test. On slow disks a needless election cost
[a minute or more](bugs/elections-on-slow-disks.md). Only a leader that refuses a ping is still replaced early.

## The rules in full

As of release 0.4.0.

| the leader | how the followers find out | code, in `consensus/` |
|---|---|---|
| has ended, on a machine that is up | A heartbeat is overdue, and a ping is refused | `peers/failover.rs` |
| is silent | No heartbeat comes for 0.9 to 1.2 s, so a stall of 0.75 s causes no election | `raft/start.rs` |
| can send, but cannot be reached | A majority's pings get no answer | `peers/complaints.rs` |
| passes only short packets, as behind a wrong MTU | A ping of 10 KiB goes to it every 5 s. And it sends no heartbeat to a follower whose entries are stuck, until such a ping passes | `peers/complaints.rs`, `raft/network.rs` |
| drops or alters some commands | Each follower sends those commands again itself, beside a control of the same size | `censorship.rs` |

Each case needs a majority, so a minority cannot remove an honest leader. A follower whose own long pings fail is not ready.

An election waits for slow disks. No new one begins while a vote that it needs is being synced, and one that fails makes the next wait longer (`raft/election.rs`).

### A thin line

A slow line is not taken for a dead one. A node catches up if its line carries more than the log's growth and the members' steady calls.

- A connection ends after 3 to 11 s of silence, by lane. An end that is getting a long message acknowledges its parts meanwhile (`coordinator/server/peers/line.rs`).
- An append has 3 s, and a second more for each 4 kB. After one takes over 3 s, they go one at a time (`consensus/raft/network.rs`).
- While a snapshot or a slow append is on its way, the leader keeps the log that follows it, up to 64 MiB more than usual (`consensus/raft/reprieve.rs`).

### Finding a peer

A node keeps one list of places for each peer, and dials it in order (`coordinator/peers/places.rs`). The peer must prove its key, so a wrong place costs only time.

1. The places on its cards, from the latest change of members back to the one at which it last answered.
2. Those that a log or another node has named.
3. The address at which it said that it listens, when it last called.

A peer that has a line under `[peers]` in `node.toml` is dialled only there.
