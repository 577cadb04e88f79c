# A daemon on a slow line claimed a leaf that nearly fitted in its lease, and was slashed

**How it showed.** Nobody lied. A leaf needed 32 s on a line of 100 kB/s. The daemon passed on it and said why, so the next lease
was longer, with 31 s. It claimed that one, ran out of time, and lost the bond to a quick rival.

**Cause.** The daemon looks at thirty forecasts, and claims on the first that fits. Bytes come in lumps of 16 kB, so the best of
them said 24 s. There was no margin for that.

**Fix.** A forecast waits for four lumps or for a whole second, and counts the bytes of all copies over one span of time. It must
fit in the lease with half as much again.

**Cost.** A daemon leaves alone a job whose inputs would take over two thirds of the time that it has for them. On a line of 1 MB/s
that is a leaf of over about 40 MB. From 2 MB/s on, no leaf is too large.

**Test.** `a_leaf_that_nearly_fits_in_its_lease_costs_no_bond`, `a_lone_daemon_proves_a_leaf_that_it_has_time_to_fetch_only_once`
