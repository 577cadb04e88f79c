# Vetting: groups that size themselves, and whom to wait for

**The problem.** Each proof must be checked, synced and signed for by a majority. Done one proof at
a time on five nodes, that is 4 calls, 5 syncs, 5 signatures and 15 recoveries of them for every
job, before the prover's own two signatures are counted.

## When a group leaves

| option | idle | under load |
|---|---|---|
| At once, with whatever is in the queue | no delay | groups stay small |
| On a timer | every proof waits for it | one size for all loads |
| **When a majority has reported on the last, or after 25 ms** | no delay | groups grow with the load |

The 25 ms (10 at first: see `throughput.md`) keeps a long link or a slow checker from limiting the rate to one group a round trip.

One run each of `coppice bench --seconds 5`, the first option being `form_groups` without its wait.
The machine was badly oversubscribed (32 cores, load average 104 and 141), so only the direction
should be believed:

| | jobs/s | coordinator CPU per job |
|---|---|---|
| at once | 380 | 6,533 µs |
| after a majority | 1,012 | 3,310 µs |

On the paused clock, where counts are exact, 32 concurrent proofs make 4 calls, and the log carries
under a fiftieth of the bytes (`cargo test -p coppice-coordinator --test simulated travel`).

## Whom to wait for

The gateway goes ahead with the first majority that agrees, and does not check their verdicts. It
could, but only by repeating the market's rules on signatures, boots and expiry, and every rule it
missed would let one quick liar spoil every majority. Instead the market is the judge. If it finds
too few verdicts, the gateway asks again for fresh ones, and after that for one more each time.

**Two wrong versions came first.**

1. *Give the rest half a second once any majority has reported.* That seemed to bound the cost of a
   frozen peer. But on three nodes, one that answers at once with nothing useful and one honest but
   slow kept a proof out of the log for ever. Found by rereading, and confirmed by
   `a_slow_coordinator_is_waited_for_when_there_is_no_majority_without_it`, which failed.
2. *If fewer answer than were wanted, try the log with those.* Each further round then waited out
   the frozen peers again, 5 s at a time, and the lease was slashed while the gateway sat on its
   proof. `a_proof_that_came_in_time_costs_no_bond_though_its_gateway_failed` caught it. A round
   that falls short now ends the attempt, so that the prover goes elsewhere.

## What a node remembers of a request

Its charge against the account, when it first came, and the opinion. The time means that a resend
through another gateway still counts as punctual. The opinion means that a resend costs no second
check: clients resend when answers are slow, which is just when there is no CPU to spare. Uploads
are opened on other threads than they are checked on, or a backlog of checks would make a proof
look later than it was.

## Not solved

- Every node recovers a delivery's signer twice, to vet it and to apply it.
