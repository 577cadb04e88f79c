# Clock errors that added up

A reading used to be the wall clock at boot plus the monotonic time since, and a node that was behind
the market adopted the market's time. So an error at boot lasted as long as the process. Three such boots,
one after another, made a majority; the others then adopted their time, and so did every later boot. The
market stayed an hour ahead for good. Monotonic drift added up in the same way, and stepping a running node's
clock did nothing, so the `skew` fault tested nothing.

One number did two jobs. Deadlines need the true time, which must be mendable. Leases, verdicts, unbonding
and retention need a time that nobody can step.

## Decision

A reading carries the wall clock and the monotonic clock, and neither feeds the other.

- **The time** (`market/clock/wall.rs`) advances with a majority's recent readings, by at most 500 ms for each.
  A longer step, or any step back, needs a majority that was off at one place in the log. That takes three
  rounds of readings, about 300 ms. Meanwhile [verdicts and reads wait](bugs/late-after-a-pause.md).
- **The lease clock** follows a majority's monotonic clocks. Verdicts, unbonding, retention, checkups and
  readiness moved onto it. An outage now lengthens them, which is the safe direction for the first three.
- **A step back voids all consents.** Clients date them by the time, so an expired one would count again.
- **Ledger entries, slashes and eras** are dated by the latest that the time has ever been.

## Options

These were reasoned through, and not built.

| option | why not |
|---|---|
| The median of the latest wall readings | A dead node's last reading stays. Two of those and one later error are a majority that never existed |
| Never step back, and slew | Even at half speed, an error of an hour makes batches late for two hours |
| Move the time by the median of the live nodes | A leader that drops two honest members' readings then moves it with one accomplice |
| Monotonic clocks with no bound on their lead | At 100 ppm two nodes lead by 53 minutes after a year, and a liar as the third can spend that on expiring leases. The lead is bounded at 2.2 s |
| A third public clock, which counts outages, for unbonding and retention | Unbonding exists so that slashes can settle, and they run on the lease clock |
| True dates in the ledger after a step back | `coppice.v1` auditors find a slash's era by its date, and refuse a ledger that goes back |

## Wrong guesses

- A clock that was behind first consented to advances only, and not to steps. With a bare majority, one
  election then stopped the time for good. `one_fast_clock_is_outvoted_and_one_slow_clock_stops_nothing` caught it.
- A reading that was in flight during a step back first counted as behind, and so consented to any time.
  The market's fuzz target caught it.
- `withdrawable_at` was first computed from both clocks at each read. It moved by 10 ms between two reads,
  and a test that a refusal changes nothing caught that.
- Skew was first a reading less the market's time. On an overloaded machine right clocks showed +1.0 s,
  because the market's time trails by the log's delay. The monotonic clock's lead measures that delay.

## What is left

- After a majority was a year ahead, ledger dates stand still for a year. Batches' dates are true, and each entry
  [now has its true date too](bugs/ledger-dates-stand-still.md).
- With a bare majority up, a slow clock cannot be told from two fast ones. Unless it is behind the market's
  time, and so known to be wrong, it holds the time back until a fourth member returns.
- A clock that is wrong exactly when it is read, and right in between, counts as wrong throughout.
