# Under very short rules, stallers were excused before the coordinators could report

**How it showed.** By an attack on the floor of 30 steps under `longest_slash_delay`. With a `slash_delay` of 1 ms, a staller was excused if
the lease clock's step was short and the coordinators' word was 2 s late. One coordinator's abstention did the same with any step.

**Cause.** The floor counted steps, but the word takes rounds of the log, and a round has more steps the more members there are. And a
lease with any abstention was excused after 12 slash delays, with no floor at all.

**Fix.** `Rules::time_to_report` is also at least ten times the most that the lease clock can move in one round, whatever the members and the
step. It holds for every lease that is not stuck. Coordinators also relay a stranded proof within a quarter of the bound, where they
used to wait for 30 s, which could be all of it.

**Cost.** None with the default rules.

**Test.** `short_steps_of_the_lease_clock_excuse_no_staller`, `one_abstention_does_not_have_a_staller_excused_before_the_others_can_report`
