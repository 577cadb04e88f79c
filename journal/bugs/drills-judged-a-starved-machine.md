# The short drills failed on late marks when the machine was starved

**How it showed.** `every_kind_of_fault_costs_time_but_no_right_answer` failed once beside a build, and every time that two copies
of it shared one core: "was due at 600 s, yet neither final nor late until 611 s".

**Cause.** The test judged a time. Its batches take under a minute of real time, and their window was 150 s. With ten nodes on one
core they overran it. The checker then gave each mark two real seconds, while the log's delay was a second and the leader changed
every few seconds. The market did right: each mark came with the first time that was past the deadline.

**Fix.** The four drills that are sped up and must pass have windows of two hours, so no deadline comes before the test gives up.
The skew in `faults.toml` grew from one hour to three, so that a market that followed it would still mark a batch too early.
The checker is unchanged. On a healthy machine these drills never had a late batch, so they never judged a mark's promptness there.
The seeded simulation does, with windows of 4 to 20 s.

**Cost.** None.

**Test.** The same drill. Two copies on one core both failed before, and both pass now.
