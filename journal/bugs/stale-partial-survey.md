# With `old_disks`, a rebooted node stayed behind its gate for good

**How it showed.** In a seeded run, six members grew to seven, two were dead, and five rebooted. Four passed the gate. The
fifth never did, and without it there was no majority.

**Cause.** A partial survey keeps its first answers, so as not to set one fence after another. It kept them while they were
enough under their own roster. A latecomer then showed a newer roster, which none of them held, so every attempt failed.

**Fix.** The first answers are also renewed when their newest roster is not the newest of the present round.

**Cost.** One more fence in that case.

**Test.** `a_survey_begins_again_when_a_latecomer_shows_a_newer_roster`
