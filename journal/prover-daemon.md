# The prover daemon

**Problem.** An honest prover loses its bond if it drops a lease, and ten times that or more if it
delivers a bad proof. Its news comes by three roads (the work stream, receipts, and its own threads)
in any order, and any of them can break. The same daemon has to carry the lab's misbehaving provers
without containing misbehaviour, and thousands have to fit on one machine.

## Decisions

**No disk.** Every work stream opens with the prover's offers and leases, so a restart and a change
of coordinator are one path. A crash loses the proofs under way, and they are made again under the
same lease. Saving finished proofs would only help with a crash in the moment before an
acknowledgement.

**Absence from that list ends a lease only if it was claimed before the list was made.** The obvious
rule, to drop whatever is not listed, forfeits a bond: a lapsed offer is not listed, and its late
claim can be granted just after the list was made. A second read would settle it, but all of a dead
coordinator's provers would send one together. The list carries the lease clock and the receipt gives
the time of the claim, so no request is needed. The opposite race, where a receipt overtakes a list
that still names the lease, is met by remembering the last few endings. Both are tests in `book`.

**Stake and announcement are mended, not scripted.** One loop reads how things stand and fixes what
differs. It runs at the start, after a slash, after a declined claim, and when a new stream shows
something amiss. A lapse alone does not trigger it while the claim is in flight, because that claim
lifts the pause anyway, and an overloaded log needs no extra announcements.

**Giving up is honest, so the lab needs no back door.** A worker that cannot finish returns an error,
and the lease leaves the heartbeats so that it is raced early. The lab's staller does just that, its
dragger never returns, and its forger returns other bytes.

**Bad inputs are fetched again elsewhere.** The client moves on from a coordinator that is silent, but
would keep asking one that answers wrongly, so one coordinator could have caused an expiry. The worker
now tells the client to move on, and tries five times
(`bad_inputs_from_one_coordinator_cost_no_stake`).

## What a prover costs

`coppice drill scenarios/calm.toml --duration 31s`, release build, and the same with 6,000 provers and
`--provers-per-process 6000`. Proportional set size and CPU time of the prover processes, from
`/proc`, a minute in. **The machine was very busy** (load average over 200 on 32 cores).

| | memory | each | CPU in that minute |
|---|---|---|---|
| 600 processes | 734 MB | 1.2 MB | 17 s |
| 6,000 in one process | 1,677 MB | 286 kB | 30 s |
| the same, without `[network]` | 1,195 MB | 204 kB | 21 s |

All three finished every batch with no violation. The two packed runs missed the scenario's stretch
of 1.3, at 1.74 and 1.45, where 600 processes gave 1.18. I have not separated the load on the machine
from the cost of putting 6,000 provers on one thread.

I had expected a few tens of kilobytes each. Counting live allocations by size, with 2,000 provers in
one process, gave 90 kB each, of which 40 kB were buffers of 8 and 16 KiB, the sizes that HTTP/2 and
gRPC use. The rest of the 204 kB is a high-water mark: the per-connection sizes peaked at two for each
prover, which is what hedging a slow start would cause. Provers that share a `Client` share its
connection, which is the first thing to try if memory runs short.
