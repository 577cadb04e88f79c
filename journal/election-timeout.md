# A measured election timeout, and deposing a leader

**Problem.** When the leader died or froze, writes paused for [1.4 to 1.8 s](failover.md) at 30 ms round trips.
Openraft's followers wait out a lease of twice the election timeout, and then one to two timeouts more, and ours
was fixed at 300 ms. Also, followers stood by any leader that sent heartbeats, so none could replace one that censors.

## Options

| | pause at 30 ms | at 150 to 200 ms | deposes a live leader |
|---|---|---|---|
| A fixed 300 ms, as before | 1.4 to 1.8 s | works | no |
| A fixed 75 ms (tried in a patch, not committed) | 0.52 s, the worst of 10 | no leader is elected | no |
| A value in the genesis file (not built) | as its owner guesses | the same | no |
| **Our own failure detector and pre-vote** | see below | works | yes |

Openraft cannot change its timeout while it runs, and its pre-vote is cancelled by every append. So its timer is off,
and `crates/consensus/src/election/` decides when to campaign. Openraft still decides every real vote, so safety and the
boot gate's model are as they were. Its lease is passed over by presenting the candidate as the leader's chosen
successor. That is safe because no read relies on a lease, and it is one more reason to keep the version pinned.

**The timeout** is `max(2 × mean + 200 ms, 2 × peak)`, at most 1.2 s, over the gaps between heartbeats. That is 280 ms in one
region, and 600 ms at round trips of 200 ms. The mean is RFC 6298's. Its variance forgets a stall within a second, and a phi-accrual
detector assumes a distribution that neither retransmissions nor stalls have. So the second term is the longest recent
gap, with a half-life of 20 s. I built neither alternative.

**The price.** A leader that stalls for 0.3 s with no warning is replaced, where 0.9 s was borne before. And after a stall
of 0.6 to 1.2 s the timeout is at its most, so a real failure in the next half minute costs up to 1.4 s.
A leader that dies in its first second costs up to 0.4 s more than usual.

**Suspicion.** A suspect goes on appending, so a candidate's log is always out of date on arrival. Refusing its appends
at once would cure that, but then two false complainers and one crash would stop all commits. So a node refuses them only once its own
pre-votes show that a majority supports no leader. Deposing takes about 0.2 s at 30 ms. When every leader in turn is
suspected, 4 of 30 changes took 1.4 s.

**Deleted.** A leader with no quorum now says so in its appends. That replaces openraft's quiet periods, and our probe before
each append to a silent follower. `Config::election_timeout` is gone, and callers' timeouts are constants in `timeouts.rs`.

## Measured

`coppice drill scenarios/drills/failover.toml --provers-per-process 50`, with `--duration 70s` in the first row and `85s` in the rest,
on a machine of 32 cores that was busy with other work. Each pair of old and new ran at the same time. No run broke a promise.

| | load average | faults | elections after the first | worst `longest_gap_s` |
|---|---|---|---|---|
| `9c19130a` | 30 to 50 | 18 | 18 | **0.47 s** |
| `9c19130a`, seed 1 | 110 to 240 | 39 | 39 | 1.73 s |
| `0c25fbc`, seed 1 | the same | 40 | | 4.65 s |
| `9c19130a`, seed 2 | 240 to 330 | 35 | 35 | 4.20 s |
| `0c25fbc`, seed 2 | the same | 37 | | 3.52 s |

So the target of 0.7 s has been met in 18 tries, and not yet in 40. The other rows say little about the pause. They do show that
starved nodes hold no needless election: with seed 1 their timeouts rose to between 0.38 and 0.87 s.

On the simulated clock, the worst of 20 failovers is 0.32 s at 2 ms, 0.43 s at 30 ms and 1.18 s at 150 ms.
There was no election in `lossy-links.toml` (200 ms, 1% loss, 70 s), nor in `taskset -c 20-23 coppice bench --seconds 40` with other
work on the same four cores. Each ran once. Slow syncs were tried only on simulated disks.

The SDK is unchanged. A busy client has calls at a spare coordinator, and so waits for no hedge. A client with one call, at
the very node that freezes, still waits 0.5 s and three round trips. In the log, the pause between retries now ends when
the leader changes, and followers connect to each other during the pre-vote.

## What failed

A comparison on a quiet machine gave nothing: I allowed each run 215 s, all six ran over, and the script printed only at its end.
So there is no figure from a quiet machine, and none for throughput.

The test `stalls_slow_disks_and_returning_nodes_cause_no_election` cut off a fresh leader for 0.75 s and wanted no election,
which contradicts a failover in 0.7 s. It now stalls the leader for 0.2, 0.35 and 0.6 s first, and then does all that it did before.
