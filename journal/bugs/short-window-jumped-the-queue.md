# A rollup got its batches sooner by declaring a window that it could not keep

**How it showed.** With a window of 1.2 critical paths, a rollup's batches took 51 s for 59 s, and the others' 2 s longer.
Half of its own were late all the same. The test that forbade this had been weakened.

**Cause.** A rollup that would be late even with a loan borrows nothing. But that was judged by its work alone, and not by its path.

**Fix.** It also borrows nothing if its path and a likely stall, as a quote counts them, do not fit in its window.

Such a rollup still races whatever the budget says, and the work that this wastes was paid back by all hurried rollups alike. So it was
2% sooner for 0.8% more in fees. It now pays a machine's lost work back first, as soon as half a premium is owed. That is 2% to 3% more on each of 12 seeds.

A window that *can* be kept still borrows, and so is sooner. That has no fix: with a window of 56 s a rollup is late at its
equal turn and in time with a loan, and nothing shows whether it truly needs that window.

**Cost.** A rollup whose window has no room for one stall is now late whenever machines are short, and not only half the time. It pays about 2% more.

**Test.** `a_short_window_jumps_no_queue`, with its first bound and fees over 1.01 times, on seeds 1 to 12.
