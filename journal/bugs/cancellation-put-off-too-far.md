# `set-terms --cancel-later` succeeded, and cancelled nothing

**Found by** an independent model, testing the market's features in pairs.

**How it showed.** Beside a busy batcher it exited with 0 and the pending change stayed, in 6 tries of 30.

**Cause.** When the batcher is quicker, the next try starts at a later batch. That could lie past the pending change, whose terms it then took over.

**Fix.** A cancellation starts at the first pending change at the latest, and takes its terms from the next batch.

**Test.** `a_cancellation_is_not_put_off_past_the_change_that_it_cancels`.
