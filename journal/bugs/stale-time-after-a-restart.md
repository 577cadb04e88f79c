# After all nodes restarted, rewards were dated from before the outage

**How it showed.** All five nodes were killed for 13 s. Proofs that were sent again as they came back were paid with the time
of the kill, so a batch that was overdue could have been final with no late mark.

**Cause.** A node [waits until the market's time agrees with its own clock](late-after-a-pause.md), and allows for an error of that clock once many
fresh readings have shown one. It began to measure as it started, and took the readings that it replayed from its last run
for fresh ones. So it could find its clock to be ahead by the length of the outage, and the stale time to be right.

**Fix.** A node measures its clock only once it is in service, which takes a reading of its present run.

**Cost.** None.

**Test.** `a_node_that_replays_old_readings_does_not_take_its_own_clock_for_wrong`
