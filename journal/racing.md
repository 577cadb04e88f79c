# Racing: a last call for each job, inside a budget

All figures are `coppice sim`, as p99 stretch at extra work, and means over seeds unless they say
otherwise. The final tables are in `docs/racing.md` at 0c25fbc.
[A new scheduler](scheduler.md) has since replaced this one.

## The problem

With 3% of leases stalling, a batch of 511 jobs has about fifteen stalls, and half of those keep
sending heartbeats. Plain reissue gave `stragglers` a stretch of 1.92 even with its best timeout.
The aim was 1.2 at 5%: eight seconds over the critical path, when one stalled leaf costs twelve.
Traces of the worst batches showed that it is rarely one stall. It is a stalled leaf whose rescuer
stalls too, or a rescued leaf whose next merge stalls.

## The options

| | `stragglers` | `heavy` | `bare-majority` |
|---|---|---|---|
| Reissue on expiry, at 1.3 times due (best of 1.0, 1.1, 1.3, 2.0) | 1.92 at 0% | 2.97 at 0% | |
| Lease everything twice (expiry at 1.1 times due; 2.0 was worse) | 5.57 at 82% | 1.57 at 82% | |
| Race at due, and nothing more | 1.75 at 0.4% | 2.04 at 0.6% | 2.04 at 0.5% |
| The design's: also double the top 15 jobs, and widen on failure (10c55b7) | 1.40 at 2.1% | 1.81 at 1.2% | 1.56 at 2.4% |
| **A last call for each job** (cf865f3) | **1.20 at 5.0%** | **1.45 at 4.9%** | **1.45 at 3.9%** |

The third row is the last with its cushion made endless, which also lets merges go to slow provers,
so a policy tuned for it would do somewhat better.

Doubling the top spends its work where there is usually slack, and leaves the late path bare for its
first five levels. A last call spends it on whichever path is behind, at any level. Because the twin
starts only when the slack runs out, it is usually cancelled after a fraction of a job. This departs
from the design, which suggests the top 15; on `sabotage`, the case made for it, the two tie (1.15
at 1.3% against 1.17 at 2.1%).

## What each part is worth

One part at a time switched off, four seeds each, shortly before the last tuning.

| without | `stragglers` | `bare-majority` | elsewhere |
|---|---|---|---|
| (nothing) | 1.203 | 1.54 | |
| the reserve of fast provers | 1.217 | 1.54 | |
| slow provers for merges with slack | 1.217 | 1.51 | |
| the target trailing a late path | 1.228 | 1.69 | |
| a third copy well past last call | 1.225, at 3.8% | 1.48 | |
| trials | 1.210 | 1.57 | 15 and 33 provers are never paid |
| slow mending after a miss high in the tree | 1.207 | 1.65 | |
| doubt | 1.204 | **3.70** | |
| the budget | 1.199 | 1.33 | **22%** extra at 10% stalls, **20%** at a spread of 0.5 |

The budget is a real trade. At 10% stalls it costs 1.57 against 1.28, to save 16% of the fleet's
work. We keep it because a race's loser is unpaid, and because a deadline that is really at risk
overrides it. Its savings were then raised from a fifth of a batch to a whole one, so that a sudden
attack can be answered at once, which took `bare-majority` to 1.45.

## Scenarios that were not tuned on

Tuning used the shipped scenarios and sixteen variations of `stragglers`, one key at a time. The five
in `scenarios/unseen/` were written afterwards, and nothing was changed for them. Three seeds each;
the share on time for the worst rollup is given where it is not 100%.

| | last call | top 15 doubled | `timeout` | `duplicate` |
|---|---|---|---|---|
| `mixed-sizes` | 2.56 at 8.8% | 2.73 at 5.2% | 3.74 at 3.0% | 5.35 at 67% |
| `sleeper-farm` | 1.26 at 5.3% | 1.32 at 2.9% | 1.84 at 0% | 1.39 at 64% |
| `rush-hour` | 4.48 at 5.9%, 98% | 4.92 at 3.9%, 98% | 4.97 at 2.1%, 70% | 6.95 at 73%, 90% |
| `tiny-fleet` | 1.07 at 3.2% | 1.16 at 3.2% | 1.46 at 0% | 1.35 at 81% |
| `patient` | 1.66 at 8.5% | 2.89 at 6.7%, 94% | 4.35 at 4.8%, 15% | 2.38 at 76%, 96% |

Extra work passes the budget where provers vanish mid-job, since the report counts their lost work
and the market did not cause it.

## Wrong guesses, and what failed

- **"Learn the due time from whether leases were overdue."** On `heavy`, 768 leaves are in flight
  for 90 s, so each error was corrected hundreds of times before its effect was seen. Due swung up to
  three times the job, and the stretch was 2.44. Judging each proof by the present margin gave 1.55.
- **"The target is a time."** The first batches fixed theirs before any pace was known, and aimed
  six seconds late. They were the p99. The target is now told in leaf-start terms and converted with
  the latest paces.
- **"Once a path is late, aim for where it will finish."** That hands back every bit of luck it has
  afterwards. The target now trails it.
- **"Punish every miss."** At 3% stalls the fastest provers, who get the most jobs, were always
  serving a sentence. Forgiving one miss took 1.21 to 1.20, and doubt still stops `bare-majority`.
- **"Wait for a good prover rather than use a doubted one."** Right under attack. At 30% stalls
  everyone is doubted, and 600 of 1,500 provers sat idle while leaves queued (4.3). "Good" is now
  relative to the scores that the rollup usually gets (2.7).
- **"A newcomer has the reference pace."** In a fleet of speeds 0.1 to 1 that ranked strangers above
  everyone known. An untried prover now ranks as well as newcomers have lately done.
- **"Treat a lease as spent once it has run 1.2 times its expected time."** On `stragglers` it cost
  0.4% more work and gained nothing (1.269 either way), so it was dropped before it was committed.
- **"A generous expiry costs nothing."** It holds the staller's slot. With 600 provers and 30%
  stalls, `race` took 1,105 s where `timeout` took 559 s. Expiry now tightens while misses are common
  and the queue is long.

## Left open

- A prover several times slower than the fleet loses every race, and earns nothing while faster ones
  are idle. With speeds of 0.1 to 1, 145 of 900 provers were never paid. Giving such a prover a merge
  that has time for it cut that to 60, and a half-speed newcomer's longest wait for its first reward
  from 14 minutes to one, at no cost on `stragglers` (1.199 against 1.200, twenty seeds).
- An unknown fleet with speeds spread tenfold takes its first few batches to learn.
