# One slow second held offers back for a minute

**How it showed.** In the governor's model, after [its swing was damped](steep-fall.md). A node that can bear 2,000 offers a second is making 200, and then
30,000 jobs come. These are the seconds until all are offered:

| before they come | undamped | damped | now |
|---|---|---|---|
| one slow second | 32 | 57 | 15 |
| one in every 30 s | 43 | 118 | 15 |
| five in every 60 s | 38 | 75 | 32 |
| ten in a row | 25 | 68 | 48 |
| a long overload, at a tenth of the capacity | 26 | 61 | 41 |

**Cause.** Any delay over the target brought all of the caution, and the damping made that last much longer. A slow disk is enough.

**Fix.** Caution grows with the time for which the queues are long. It passes three times as fast once they have been short for longer than a trough.

**Cost.** The last two rows are still slower than without the damping. Every quicker return that we tried brought the swing back. None of this was measured on real nodes.

[A later governor](../governor.md) replaced this mechanism, and passes the same tests.

**Test.** `a_slow_second_now_and_then_does_not_hold_up_a_burst_of_work`, `a_long_overload_holds_up_a_burst_of_work_for_under_a_minute`
