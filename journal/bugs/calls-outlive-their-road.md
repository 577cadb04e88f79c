# A daemon that is cut off from every worker can lose a short lease

**Found by** an independent model, testing daemons on bad lines.

**How it showed.** Packets to all workers were dropped for 15 s, with the coordinators in reach and a window of 10 s. A merge was given back out of time, and slashed, in two runs of four.

**Cause**, from the logs and the code. A silent road closes after 5 s, but the calls on it go on (`client/transport/worker.rs`): a fetch for 20 s, a delivery for over 10 s.
By then the call has an attempt at each coordinator, and a hedge goes only to one that has none.

**Fix.** Calls that have had no answer fail when their road falls silent. A long upload fails too, and starts again at the coordinator, where no road can fail it.

**Test.** `a_call_waits_while_its_worker_pulses_and_fails_when_that_falls_silent`, and the outside case `mishaps workers`.
