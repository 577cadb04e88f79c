# A stopped daemon said that no lease was open while a bond waited

**How we knew.** An independent model, testing daemons on bad hosts, sent SIGTERM under a lease whose backend hung. The daemon gave the job back late,
printed "no lease open" and "lost 0", and was then slashed.

**Cause.** The line was fixed text. A lease that is given back late, or has expired, leaves the daemon's book before the market settles it.

**Fix.** At its stop the daemon asks a majority for its machine's waiting and expired bonds, and names their sum. That covers earlier runs too,
which a count of its own would not. With no answer it says that it does not know.

**Test.** `a_daemon_that_stops_after_a_late_give_back_does_not_say_that_all_is_settled`.

**Cost.** One more read at a stop, of at most 3 s.
