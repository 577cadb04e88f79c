# A restore from one backup waited for ever, and nothing said why

**How it showed.** By reading. With most disks empty and one restored as the runbook said, every node waited for "more
members with data". Neither that message nor the runbook named the way out.

**Cause.** The wait is right: a minority of disks cannot show that nothing came after them, so only a person may give that
up. But the flag for it was described only for a member that is gone, and it is needed on the empty nodes too.

**Fix.** The gate's message, which is in the log, `/readyz` and `coppice status`, names `--trust-disk`, who needs it and
what it gives up. The runbook has the steps, and its test runs them on real processes.

**Cost.** None.

**Test.** `a_majority_of_empty_disks_is_left_to_the_operator`, and the test of `docs/runbook.md`
