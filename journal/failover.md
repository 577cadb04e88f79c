# Failover under load, and two things that made it slow

**Targets.** Losing the leader stops acknowledgements for under 2 s, and losing a follower for under
200 ms. They resume within 5 s of a heal.

The scenarios are in `scenarios/drills/`: 307 jobs a second, 1,200 provers, 30 ms round trips. Each ran
as `coppice drill FILE --provers-per-process 50` (release), alone on a virtual machine of eight cores,
which it kept about two thirds busy. Each figure is one run's worst `longest_gap_s`. No run broke a
promise.

| scenario | at first | with the client's spare | and 2.5 s of patience |
|---|---|---|---|
| `leader-loss`: 20 kills, 20 freezes | 1.49 s | **2.28 s** | 1.71 s |
| `follower-loss`: 20 kills, 20 freezes | 84 ms | 154 ms | not run |
| `gateway-loss`: 3 kills | **327 ms** | 116 ms | not run |
| `gateway-loss`: freezes of it as a follower | **626 ms** | 135 ms | not run |
| `claim-storm`: from a heal to an acknowledgement | 1.6 s | not run | 2.2 s |
| `claim-storm`: most live leases of a job | 6 | not run | 6 |

The first column is `ccb0c83` for its first two rows and `faf5016` for the rest. The others are
`4d5a0c3` and `977a0f6`, before they were rebased. Other work landed between the columns.

## The follower that was lost was never the probe's own

`follower` means the node after the leader, which in that first run the probe did not talk to. Aimed
at the probe's own node, the same faults missed the target. A client hedges after 0.5 s, and then
needs three round trips for a new connection and its answer.

Hedging soon enough would need a timer barely over the usual answer, and copies of many calls. Instead
a client with three calls waiting starts the next at a spare coordinator, if that has fewer. It sends
nothing twice, and a prover with one slot still holds one connection. The test is
`a_busy_client_goes_on_being_answered_when_its_coordinator_freezes`. The calls that were already at a
frozen node, and a client that makes one at a time, still wait their half second.

## Nodes left service just after an election

Three of 40 leader faults, all freezes, then cost 2.1 to 2.3 s. I suspected split votes, but 300
simulated failovers at that round trip, half with only three voters, never passed 1.4 s. The nodes'
logs from another run showed a leader elected after 1.15 s, all four survivors going out of service at
1.5 s because their clock readings were still in the backlog, and their return at 1.85 to 2.0 s. Each
had hung up on its provers in between. The limit was meant to fit an election, and the first run's
1.49 s shows how nearly it did not.

It is now 2.5 s. The price is that a node which really is cut off keeps its clients a second longer,
which is presumably why the storm's figure rose. The test is
`a_node_keeps_its_clients_for_as_long_as_a_failover_may_take`. I did not keep the logs of the run with
the long gaps, so that this caused those very three is an inference.
