# Beside 32 waiting rollups, a batch waited while the fleet was idle

**How it showed.** A batch took 942 s, where beside 31 rollups it took 52 s.

**Cause.** Only the first 32 rollups in turn were asked, and one that wanted no idle machine kept its place.

**Fix.** The first 32 are still asked every time. If they want nothing, the search goes on from where it last stopped,
and starts again with each refresh of the shares. Sending those that decline to the back would have been simpler, but
one idle slow machine would then have turned the order upside down.

**Cost.** At most one more decision for each waiting rollup every 250 ms.

**Test.** `a_batch_is_in_time_while_most_of_the_fleet_is_idle`.
