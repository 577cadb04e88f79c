# Three names that came first left my rollup a twentieth of the fleet

**How it showed.** Three names kept the fleet full for three minutes. A fourth rollup then started, and needed less than a quarter
of it. Of its batches 17 were late and 14 were refused. With equal shares none had been.

**Cause.** [Standing](bug-flood-under-many-names.md) went to whoever came first, so three names booked 95% of the fleet. A flood lost its
standing only if it was going to be late, and with a long window it never is.

**Fix.** Standings count only among seven active names or more. Among fewer, shares are equal. And a rollup loses its standing while
over three quarters of its backlog limit are open, and at least four batches.

That left the bug among seven names or more: beside three first comers, four newcomers that each needed a tenth of the fleet
had 47 batches late. So a standing now gives way to every rollup that an equal share would keep in time
([`division.rs`](../crates/scheduler/src/division.rs)). It is kept only at the cost of rollups that would be late with an equal share too.
Which those are goes by what they send, and not by their backlog, or a rollup that was starved once would stay so.

**What has no fix.** Three rollups each use 27% of the fleet, and four new ones each send 9%. Somebody must be late. The three may be one
attacker and the four honest, or the other way round, and the log is the same. An operator must not get more than one share for each
name, so the four are served. Names that each stay under an equal share can therefore make a larger rollup late. So can a flood with long
windows, for as long as all that it has sent still fits in its shares.

If the new names each send more than an equal share, they are late whoever they are. With equal shares the three would be late as well,
so here the three are served. The new ones then get less than an equal share, and together at least a twentieth of the fleet.
**That is still open:** the three then take more than one share for each name. Plain equal shares would end it, and would bring back
[the flood under many names](bug-flood-under-many-names.md). `newcomers_that_send_more_than_an_equal_share_still_get_one` is expected to fail.

**Cost.** A flood under so few names that at most six are active takes an equal share for each, even from a steady user.
Each share stores a few more numbers.

**Test.** `a_few_names_that_came_first_leave_a_newcomer_an_equal_share`, `a_flood_with_long_windows_books_no_standing`,
`steady_names_that_came_first_leave_many_newcomers_equal_shares`, `newcomers_under_an_equal_share_are_in_time_however_they_send`,
`tiny_names_do_not_lower_a_newcomer_s_share`. The limit: `names_that_each_stay_under_an_equal_share_can_make_a_larger_rollup_late`.
