# Free announcements stalled every replica

**How it showed.** A farm with 1,024 machine names and one busy slot sat on 2,400 panels. While it announced its names
again and again, transfers waited for half a minute.

**Cause.** Each change to a prover woke all of its seats, and each seat tried all of its machines.

**Fix.** A change costs one search for an idle machine. If there is one, a seat leaves the queue whenever it is looked
at: it is asked, or it waits for room on its job, and only a change to that job brings it back.

**Cost.** None.

**Test.** `an_announcement_costs_one_search_and_no_look_at_the_seats_that_wait_for_its_prover` counts the work.
The outside case `panel_wakeups.py` showed it on real nodes.
