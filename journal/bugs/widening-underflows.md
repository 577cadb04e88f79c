# Widening a job that had left its queue would stop every coordinator

**Found by** an independent model, reading the scheduler. It was never seen in a run.

**Cause.** The price of a span subtracted its row from the batch's queue, and a row counts at least one job. The market may lapse an offer between a job's proposal and its widening. If that took the last job out of the queue, the subtraction overflowed, which panics on every replica.

**The fix.** It saturates, and such a job has no span around it, so it goes as proposed. That costs nothing.

**Test.** `a_job_that_has_left_its_queue_is_not_widened` calls the scheduler in that order. No test brings the market to it.
