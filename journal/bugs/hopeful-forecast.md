# A daemon on a slow line claimed a leaf that nearly fitted in its lease, and was slashed

**How it showed.** Nobody lied. A leaf needed 32 s on a line of 100 kB/s. The daemon passed on it and said why, so the next lease
was longer, with 31 s. It claimed that one, ran out of time, and lost the bond to a quick rival.

**Cause.** The daemon looks at thirty forecasts, and claims on the first that fits. Bytes come in lumps of 16 kB, so the best of
them said 24 s. There was no margin for that.

**Fix.** At first, steadier forecasts and a margin. Now there are no forecasts: the daemon [claims when it has the inputs](dragged-download.md).

**Cost.** See there.

**Test.** `a_leaf_that_nearly_fits_in_its_lease_costs_no_bond`, `a_lone_daemon_proves_a_leaf_that_it_has_time_to_fetch_only_once`
