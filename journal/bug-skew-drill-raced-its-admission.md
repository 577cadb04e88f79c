# The drill of skewed clocks had one second to admit its first batch

**How it showed.** By reading. On a slow machine the first batch would get its deadline from the clocks that were already two hours
fast. It would then not be late, and the test would fail.

**Cause.** A fault starts by the wall clock, whatever the clients have got done.

**Fix.** A skew waits, for up to a minute, until the first batches that were sealed before it have been answered. It then lasts
its full time. The drill still needs the nodes to notice the skew within its 8 s, and the admission within 12 s.

**Cost.** None.

**Test.** `skew_acts_on_running_nodes_and_is_forgotten_once_it_ends`, unchanged.
