# A restarted daemon can give back a job that it has already proved, and lose the bond (open)

**How it showed.** Found by reading. The test sends what the daemon would send. All coordinators have a valid proof in time, but it misses the log.
The daemon restarts, begins the job again, runs out of time, and gives it back. Another prover is quick, and the first is slashed.

**Cause.** The daemon keeps nothing on disk. No delivery is taken after a give-back, and the coordinators name a proof, or send it again, only from
its lease's expiry. So the market has not heard of it when the give-back comes.

**Fix.** None yet. The coordinators could name a held proof when they see its lease's give-back, and the waiting slash could heed those names.
It is not enough for a gateway to hold the give-back up: if only a minority has the proof, that turns a free report into a slash.

**Cost.** None.

**Test.** `a_proof_is_not_slashed_if_a_restarted_daemon_then_runs_out_of_time_for_its_job`, which is expected to fail.
