# A restarted daemon could give back a job that it had already proved, and lose the bond

**How it showed.** Found by reading. The test sends what the daemon would send. All coordinators have a valid proof in time, but it misses the log.
The daemon restarts, begins the job again, runs out of time, and gives it back. Another prover is quick, and the first is slashed.

**Cause.** The daemon keeps no record of its deliveries. Once a job was given back, the coordinators dropped its proofs and the market heard no names for it.

**Fix.** A name says whether it is of a delivery or a give-back. A lease that was given back still awaits the names of deliveries, and its slash
takes what an expiry's does: a majority that has passed the expiry without naming each one (`judge_give_back`). Otherwise it ends as given back,
unpaid, and costs the record. Names are still of requests, so a proof in another guise at each node saves nothing. A forgery's names are taken back
after its check, which a node [now makes by itself](forgery-unchecked-after-a-restart.md) if a restart has cut it short.

**Cost.** A rule of the market, and the format of a checkup. Such a bond stays locked for 150 s past the expiry, in case the proof is a forgery.
A prover that has done the whole job can have it go unpaid and keep its bond, as it could before by keeping its proof out of the log.

**Test.** `a_proof_is_not_slashed_if_a_restarted_daemon_then_runs_out_of_time_for_its_job`, `a_give_back_costs_no_bond_if_a_majority_had_a_proof_first`,
`a_give_back_is_slashed_after_all_if_its_proof_turns_out_to_be_forged`, `after_a_restart_a_proof_still_saves_the_bond_of_a_give_back_and_a_forgery_does_not`
