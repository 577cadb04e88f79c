# Three names that came first left my rollup a twentieth of the fleet

**How it showed.** Three names kept the fleet full for three minutes. A fourth rollup then started, and needed less than a quarter
of it. Of its batches 17 were late and 14 were refused. With equal shares none had been.

**Cause.** [Standing](flood-under-many-names.md) went to whoever came first, so three names booked 95% of the fleet. A flood lost its
standing only if it was going to be late, and with a long window it never is.

**Fix.** Standings count only among seven active names or more. Among fewer, shares are equal. And a rollup loses its standing while
over three quarters of its backlog limit are open, and at least four batches.

That left the bug among seven names or more: beside three first comers, four newcomers that each needed a tenth of the fleet
had 47 batches late. So a standing now gives way to every rollup that an equal share would keep in time
([`division.rs`](../../crates/scheduler/src/division.rs)). It is kept only at the cost of rollups that would be late with an equal share too.
Which those are goes by what they send, and not by their backlog, or a rollup that was starved once would stay so.

**What has no fix.** Three rollups each use 27% of the fleet, and four new ones each send 9%. Somebody must be late. The three may be one
attacker and the four honest, or the other way round, and the log is the same. An operator must not get more than one share for each
name, so the four are served. Names that each stay under an equal share can therefore make a larger rollup late. So can a flood with long
windows, for as long as all that it has sent still fits in its shares.

If the new names each send more than an equal share, they are late whoever they are. With equal shares the three would be late as well,
so here the three are served. The new ones then get less than an equal share, and together at least a twentieth of the fleet.
The three then take more than one share for each name.

**That is still open,** since the shipped rules break the promise of one share for each name. `newcomers_that_send_more_than_an_equal_share_still_get_one` is expected to fail.
It has a fix, which is to ship `most_standing = 0`, but that would bring back the flood under many names.

**Why no scheduler can end both bugs.** Two promises meet here. *On time:* an honest rollup meets its deadlines, even beside a paid
[flood under many names](flood-under-many-names.md). *One share:* no operator takes more than an equal share for each name, while others want theirs.
Take a fleet of honest provers with capacity 1, and one log of commands. Three names each send 0.24 of it, steadily. Later four more names each send 0.24 too, and go on.
All seven have accounts of their own, and pay the fees.

- In run A the three are honest operators, and the four are one attacker's. The honest load is 0.72, so *on time* says that the three are served: over a time T they get 0.72 T, less the work of one window.
- In run B the three are one operator's names, and the four are honest. The four always have jobs waiting, so *one share* says that the three get at most 3/7 T, which is 0.43 T, plus any fixed allowance for bursts.

Who owns a key is not in the log, so the market is given the same commands in both runs, and makes the same offers. For a long enough T, the work that it gives the three cannot meet both bounds.
Chance does not help: it then fails in one of the runs at least half of the time. Nor do prices or deposits, which both sides pay alike in both runs.
Nor does refusing the four, which is a share of nothing in run B. Nothing depends on the number seven: a rule that changes sides at some number of names only moves the case.

*On time* is meant here without the limit that a rollup has only its equal share. With that limit, equal shares keep both promises.

So a network has to choose. With the shipped rules it serves run A among seven names or more, and only there does a share exceed an equal one. A standing holds no machine idle,
so the three get no more than they send, and the four get all the rest. With `most_standing = 0` in its genesis a network serves run B: every share is then equal, and a flood under many names makes others late.

**Cost.** A flood under so few names that at most six are active takes an equal share for each, even from a steady user.
Each share stores a few more numbers.

**Test.** `a_few_names_that_came_first_leave_a_newcomer_an_equal_share`, `a_flood_with_long_windows_books_no_standing`,
`steady_names_that_came_first_leave_many_newcomers_equal_shares`, `newcomers_under_an_equal_share_are_in_time_however_they_send`,
`tiny_names_do_not_lower_a_newcomer_s_share`. The limits: `names_that_each_stay_under_an_equal_share_can_make_a_larger_rollup_late`,
`steady_rollups_are_in_time_or_eager_newcomers_have_equal_shares_but_never_both`, `without_standings_newcomers_that_send_more_than_an_equal_share_still_get_one`.
