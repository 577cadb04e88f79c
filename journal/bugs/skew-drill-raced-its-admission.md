# The drill of skewed clocks raced the wall clock

**How it showed.** By reading, and then with the margins taken out of the scenario. On a slow machine the skew could begin before
the first batch was admitted, end before the nodes had noticed it, or still be in force when the second batch came.

**Cause.** A fault starts and ends by the wall clock, whatever the clients and the nodes have got done.

**Fix.** A skew keeps its place in the order of the scenario. It waits until the first batches that were sealed before it have been
answered. It lasts until a read has been answered, which a node does only by a current time. Each of those waits is for up to a
minute. The rollups that start after it wait for its real end.

The provers still join by the clock. To spoil the test they would have to prove nine levels of jobs, one after the other, in fewer
rounds of the log than the three that the skew takes to be noticed.

**Cost.** In a drill, a skew that begins in an outage lasts until the outage ends, for up to a minute.

**Test.** `a_skew_keeps_its_place_among_the_batches_however_slow_the_machine_is`, whose skew lasts a millisecond.
`skew_acts_on_running_nodes_and_is_forgotten_once_it_ends` is unchanged.
