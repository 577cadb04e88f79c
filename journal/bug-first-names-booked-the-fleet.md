# Three names that came first left my rollup a twentieth of the fleet

**How it showed.** Three names kept the fleet full for three minutes. A fourth rollup then started, and needed less than a quarter
of it. Of its batches 17 were late and 14 were refused. With equal shares none had been.

**Cause.** [Standing](bug-flood-under-many-names.md) went to whoever came first, so three names booked 95% of the fleet. A flood lost its
standing only if it was going to be late, and with a long window it never is.

**Fix.** Standings count only among seven active names or more. Among fewer, shares are equal. And a rollup loses its standing while
over three quarters of its backlog limit are open, and at least four batches.

**Still open.** Among seven names or more, rollups that came first and stay in time keep their use, even above an equal share. They pay
for all of it. This is the other side of the defence against many names: three steady rollups and four new ones may be three
honest ones and a flood, or an attacker and four honest ones. `steady_names_that_came_first_leave_many_newcomers_equal_shares` is expected to fail.

**Cost.** A flood under so few names that at most six are active takes an equal share for each, even from a steady user.
Each share stores one more flag.

**Test.** `a_few_names_that_came_first_leave_a_newcomer_an_equal_share`, `a_flood_with_long_windows_books_no_standing`.
