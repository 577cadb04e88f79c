# With a very short `slash_delay`, a staller was excused and not slashed

**How it showed.** `a_lease_that_expired_out_of_sight_is_dropped_and_its_bond_made_good`, whose `slash_delay` is 1 ms, failed in 9 of
24 runs on busy cores. The lease never counted as expired.

**Cause.** [The fix for slashes that were put off](slashes-put-off.md) excuses a lease at 60 slash delays, unless a majority has said
that it had no proof. That was 60 ms here, and the coordinators' word takes a round or two of readings.

**Fix.** The bound is at least 30 steps of the lease clock. That clock moves only with readings, so a slow log stretches the
bound too. Ten steps, the first choice, are too few for nine members. By the same count, 30 do for up to 19.

**Cost.** None at the default rules, where the bound is ten minutes. The longest grace under load is half of the bound, so it
rises with it.

**Test.** `however_short_the_slash_delay_a_staller_is_not_excused_before_the_coordinators_can_report`.
