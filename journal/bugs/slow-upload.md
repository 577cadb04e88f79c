# A batch never got through a slow line

**How it showed.** 300 kB at 20 kB/s, or 2 MB at 60 kB/s, ended in "unreachable" on every try, though a coordinator waits for 16 kB/s.

**Cause.** Not the expiry, which allows for that rate. The client cannot see the progress of bytes that lie in its buffers, so it sent copies to
the other coordinators. They shared the line, and each was dropped as too slow. And an attempt was given only the time for 100 kB/s.

**Fix.** If a batch has not got through and a majority still answers, the SDK signs it again with a new expiry. It then sends it to one
coordinator alone, with time for 16 kB/s. It tries three coordinators in turn. The first try is as hasty as before, so a frozen coordinator holds nobody up.

**Cost.** On such a line the first try is wasted. In an outage, a batch of over 16 kB gives up 10 s later.

**Test.** `a_batch_gets_through_the_slowest_line_that_a_coordinator_waits_for`, `a_batch_that_takes_longer_than_a_usual_attempt_gets_through`
