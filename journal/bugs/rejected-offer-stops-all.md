# One prover's `--refuse` stopped every offer

**Found by** an independent model, testing the market.

**How it showed.** A fast daemon that refused one rollup was frozen once, and missed two offers. That rollup's next batch then had no offer for 50 s of its 60,
beside idle provers. A batch of another proof system was late too.

**Cause.** `trial_for_speed` chose a machine that was fast before its misses, and did not ask whether it was barred. The market rejected the offer,
and left its loop. Nothing had changed, so each later command proposed the same offer first.

**Fix.** The trial asks. And a rejected offer now defers its one job for a tick, as a job with no machine does, so the next such mistake delays only that job.
A rejection counts towards the offers of one command, which bounds the loop. Debug builds still assert that none is rejected.

Who may take a job is now [decided in one place](waits-for-machines-that-refuse.md).

**Test.** `a_fast_machine_that_refuses_the_rollup_and_has_missed_offers_stops_no_offer`.
