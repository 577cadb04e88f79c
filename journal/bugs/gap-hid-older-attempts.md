# A gap hid the attempts that release 0.1 had recorded

**Symptom.** A job's 17th or later offer is unclaimed at the switch from release 0.1, and then lapses. The job's list of attempts
omitted the later attempts that had ended before the switch.

**Cause.** Such an offer [leaves no record](lapses-fill-disks.md). A reader skips the gap by one search of the series `LaterLeases`,
and the records of release 0.1 are not in that series.

**Fix.** The reader also looks up the next 22 attempts by number, or fewer if the series has a record sooner. Release 0.1 recorded every attempt, and kept
at most 22 unclaimed offers of a job open: 18 live ones, and 4 that had lapsed. So no longer gap can come before one of its records.

| rejected | why |
|---|---|
| Put the old records in the series | That changes the stored rows of old pages |
| Look up every number | A gap has no bound, and the market forgets how many attempts a closed batch had |

**Cost.** Up to 22 more lookups for each gap, and for the end of a closed job with 16 attempts or more. The connection is not charged for those.
Other jobs cost nothing more.

**Test.** `a_gap_hides_no_attempt_that_the_first_release_recorded` writes both kinds of record to one history. No test stages this case in a real upgrade.
