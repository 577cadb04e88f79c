# A daemon that stopped cleanly let its offers lapse

**Found by** [timing the features](../features-timed.md).

**How it showed.** After three clean stops a busy daemon's reliability was 76%.

**Cause.** It ignored offers from the signal on, while the market went on making them until the farewell applied.

**Fix.** It takes offers until a majority confirms the farewell, for at most 2 s. To have the market excuse a leaver's offers would let anybody hold a job up for free.

**Cost.** A stop can take one more job for each slot. An offer that it is still fetching or executing lapses as before: that wait has no bound, and the job has been held up.

**Test.** `a_busy_daemon_that_stops_cleanly_lets_no_offer_lapse`.
