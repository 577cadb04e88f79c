# A few stallers kept an unprovable job from ever being reported

**How it showed.** With 12 honest provers and one staller, a poisoned batch was never shown as failing, so its operator
never abandoned it. Seed 7000851 of the cluster simulation failed in the same way.

**Cause.** Every member of the panel had to report. A staller kept its seat until its lease ended, and could then be
drawn again.

**Fix.** A member is awaited until its lease is due, and then counts as silent. Nobody is drawn twice. Silent members
are outvoted, and not merely replaced, since [they may be honest](sound-job-shown-as-failing.md). If more than a
third of the provers stall, the panel goes on until it has asked everybody, and most heads decide. A staller with most
of the stake can delay the verdict for half of the window, and no longer.

**Cost.** An unprovable job needs 32 reports for 16, and more beside stallers. The stored form of panels has changed.

**Test.** `a_minority_that_stalls_does_not_hide_an_unprovable_job_whatever_its_stake`, and `sim::tests::unprovable`.
