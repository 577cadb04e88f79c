# A lone broken prover seemed to give one job back for ever

**How it showed.** By reading [the journal](../giving-back-in-the-daemon.md). A prover whose backend fails every merge
stops claiming at the second different job. If it is alone, it is offered the same one again and again.

**Cause.** Until a batch's deadline, the market offers a job that was given back as fast as any other. That is meant:
if it waited, false reports would make sound batches late.

**Fix.** None is needed, since the loop ends. From the deadline on, the market offers the job ever more rarely: in the
test, 2,400 times within the window, and fewer than 20 times in the two windows after it. It costs no stake.

**Cost.** None.

**Test.** `a_failing_job_is_offered_as_fast_as_ever_until_its_deadline_and_then_with_backoff`
