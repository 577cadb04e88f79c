# Overload must cost time, and not the leader

**The problem.** On a very busy machine, `real-bytes.toml` reached Raft term 24 with nothing final,
and `scale.toml` kept electing while its provers staked. Both fail just as well on an idle machine
of 8 cores, which has to hold five coordinators and the whole fleet. `real-bytes` alone asks for 25
cores of checks. So that was the rig, with one run for each row:

```
coppice drill scenarios/real-bytes.toml --duration 15s --provers-per-process 50
coppice drill scenarios/scale.toml --duration 15s --provers-per-process 100
```

| `real-bytes`, 8,176 jobs | last term | times out of service | jobs won at 45 s | outcome |
|---|---|---|---|---|
| before | 14 | 30 | under 302 | unanswered from 19 s on; nothing final |
| causes 1 and 2 mended | 2 | 2 | 665 | nothing final when stopped at 4 min |
| also 5, most of 4, and offers paced to checks | 1 | 0 | 536 | all final within 210 s |
| **also 3** | 1 | 0 | 2,831 | all final, the slowest in 187 s; no violation |
| all, and a kept second connection | 1 | 0 | 2,944 | all final, the slowest in 178 s; no violation |

The last two still miss the scenario's `[expect]`, with 19% extra work, as so small a machine must.

| `scale` | last term | jobs won at 108 s | outcome |
|---|---|---|---|
| before | 10 | 0 | no batch was ever accepted |
| **all** | 2 | 5,442 | the drill's reader went unanswered for a minute, and valid proofs were slashed |
| all, and a kept second connection | 2 | 3,665 | a steady 40 jobs/s, and nothing final when stopped at 400 s, unjudged |

**`scale` on one small machine is not cured.** There is still an election in some runs. The
fleet's processes take three quarters of the CPU and starve each other. They hold three connections
a prover, all from one address, and 39% of the machine goes on the kernel's search for a free port.
The checker counts a proof from when its prover began to send it, so those that were slashed may
never have had a connection to leave by. That has not been confirmed. A budget of new connections
for each client is the next thing to try. (The guess was right: see [the cure](collapse.md).)

## The causes, in the order that they showed

1. **Heartbeats queued behind proofs.** Raft shared a runtime with every upload and every parcel. A
   leader that goes 600 ms without a majority's answer falls silent on purpose, so a slow queue
   deposed it. Now the runtime that starts a node carries only the log, the clock and their two
   lanes. Vetting and storage have another, clients a third, and the log recovers signers in a pool
   of its own. Threads that mostly sleep get a core promptly, however many others want one.
2. **Slow was taken for cut off.** After 1.5 s without a reading, a node dropped every request and
   stream, and its provers reconnected to nodes that were as slow. The limit is now four times the
   slowest recent reading, from 1.5 s to 10 s. A sudden stop is noticed as quickly as before.
3. **Finished checks were thrown away.** A gateway gave its peers 5 s. Once their queues were longer
   than that, every verdict came too late, and each resend joined the back of the queue and sent
   250 kB to four peers again. Now a gateway waits 30 s for a majority, a resend shares the check
   that is already queued, and a copy that finds its original in the queue waits before it is sent on.
4. **Clients answered slowness with connections.** A call now reaches a majority as quickly as
   before, and the rest four times later. A stream's silence and a second opinion's patience follow
   the usual answer, and make allowance for a client that is itself starved.
5. **A handshake cost too much.** Over a fifth of the machine went on P-384, which rustls chooses
   wherever both ends list it. The keys are P-256 and secp256k1, so it bought nothing.
6. **Honest provers were slashed.** When misses are common and the queue is long, the market tightens
   expiry to free the stallers' slots. Slow coordinators cause both, and a 10 ms job was then allowed
   1.3 s. Three cluster tests failed that way at a load average of 500. No lease under `race` is now
   allowed less than `lease_allowance`.

The tests are in `crates/coordinator/tests/simulated/overload.rs`, `chores/clock.rs`, the client's
`transport/tests/` and the market's `leases.rs`.

## Options not taken

- **Longer or adaptive election timeouts.** They would slow every real failover, and openraft ties
  its lease to them. Its own threads spared Raft nearly every election.
- **Keeping each client's connection to a second coordinator**, to spare second opinions their
  handshakes. It was built, and gained no goodput in `scale`: see the table.
- **Lower priority for checks.** Beside other programs it would starve the very work that is short.
- **Refusing proofs when the queue is long.** A proof must reach a majority before its lease expires,
  so the place to refuse is the offer: see `check-backlog.md`.

## Wrong guesses

- *The disk: heartbeats wait for syncs.* They do not, and the kernel showed under 1% of I/O pressure
  against 97% for the CPU.
- *Listing X25519 first is enough.* The server ranks the groups by itself. P-384 had to go.
- *Thirty seconds for every verdict.* With one liar and two frozen nodes, a gateway then sat on a
  proof that it could not settle, and `a_slash_waits_for_a_punctual_proof…` failed. Once a majority
  has reported, the rest get the old 5 s.
