# A large snapshot never crossed a slow link

**Found by** an independent model, reading consensus.

**How it showed.** On the simulated clock, a wiped node behind 400 kB a second never got a snapshot of 9 MiB, and so never passed its boot gate.

**Cause.** Four pieces of 1 MiB were in flight, with 5 s each. Below 7 Mbit/s all four ran out of time, and began again.

**Options.** Smaller pieces only move the limit. To wait for as long as the receiver answers pings would never resend a piece that was lost.

**Fix.** A piece has three times as long as the last one took, and at least 5 s (`consensus/src/raft/transfer.rs`). One that runs out of time counts as
a failed attempt only if an empty piece gets no answer either.

**Wrong guess.** At first a ping was the sign of life. It travels in another lane, so where only the snapshot's lane was cut, the timeout grew to minutes,
and so did the wait after the cut. Six existing tests caught that.

**Cost.** The first pieces are sent several times. Below 3.5 kB a second a snapshot still fails.
That held only on the simulated network, with an idle log. Real nodes failed at 50 kB a second, until [a later fix](catching-up-on-a-thin-line.md).

**Test.** `a_large_snapshot_crosses_a_slow_link_in_under_twice_the_time_that_its_bytes_take`
