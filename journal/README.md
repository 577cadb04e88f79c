# The journal

One file for each key decision: the problem, the options with their numbers, the choice, and the
wrong guesses. Each was written at the time, so later entries may overtake earlier figures.
"The design" is the plan that came before any code. [The architecture](../docs/architecture.md) is what became of it.

## The main job

- [Racing: a last call for each job, inside a budget](racing.md)
- [Random scenarios found what the tuned ones hid](survey.md)
- [Attacking the market's money and records](economics.md)
- [A wrong slash: proofs that arrive faster than they can be checked](check-backlog.md)
- [A wrong slash: proofs that cannot get through at all](congestion.md)
- [The collapse was a queue for handshakes](collapse.md)
- [The market forgets settled work, and history answers for it](market-memory.md)
- [What a command costs the market](market-cost.md)

## Proofs, clients and the command line

- [The stand-in proof](stand-in-proofs.md)
- [A backend is a program on a pipe](backend-protocol.md)
- [When a checker gives no answer](backend-failures.md)
- [A real proof system, and what it showed to be wrong with the interface](plonky2.md)
- [What a client signs, and how errors travel](signed-requests.md)
- [The client hedges, and does not time out and retry](client-hedging.md)
- [JSON is the gRPC service, called from inside](json-api.md)
- [The explorer: a crown of 511 jobs, from reads that write nothing](explorer.md)
- [Writing down what only the Rust knew](other-languages.md)
- [The prover daemon](prover-daemon.md)
- [The command line, and the dev network](command-line.md)
- [The first ten minutes, from the README alone](first-ten-minutes.md)
- [The daemon passes on offers, and then rests](prudence.md)
- [Probes, metrics and a ceremony with no signatures](operations.md)

## Coordinators

- [The boot gate asks everybody twice](boot-gate.md)
- [Batching, pipelining and failover in the replicated log](consensus-speed.md)
- [The coordinator's shell: one pulse, one lock, four lanes](coordinator-shell.md)
- [Vetting: groups that size themselves, and whom to wait for](vetting.md)
- [Blobs go in append-only segments, and nothing on disk records a deletion](blob-store.md)
- [History is one chapter for each log entry](history-and-repair.md)
- [A number for the data directory's layout, and a test that keeps it true](layout.md)
- [Changing the coordinators](membership.md)
- [Noticing that a replica has gone wrong](divergence.md)
- [What one lying coordinator could still do](lying-coordinators.md)
- [TLS with no certificate authority](tls.md)
- [Stake, not address, tells a prover from a flood](hostile-port.md)

## Finding out whether it holds

- [The checker folds a history into stories, and forgets the settled ones](history-checker.md)
- [The simulator runs the real market and models the rest](simulator.md)
- [Drills break real processes from user space](drills.md)
- [A drill's shares meet in the ledger](shares.md)
- [Whole coordinators in a seeded simulation](seeded-simulation.md)
- [Fuzzing on stable Rust, through public seams](fuzzing.md)
- [Can the tests fail? Fifteen planted bugs](planted-bugs.md)
- [Real power cuts, partitions and full disks](power-cuts.md)
- [Failover under load, and two things that made it slow](failover.md)
- [A check from outside](outside-check.md)
- [An attack by a stranger to the code](attack.md)

## Speed and scale

- [The baseline](baseline.md)
- [Overload must cost time, and not the leader](overload.md)
- [Throughput on one machine: 7,500 jobs a second, and what is in the way](throughput.md)
- [From 7,100 jobs a second to 10,000, and why the p99 is still over 100 ms](saturation.md)
- [Where an acknowledgement's time goes, and the market's lock](market-lock.md)
- [A job's calls ride on its work stream](errands.md)
- [20,000 provers on five machines](scale.md)
- [Where five coordinators break](breaking-point.md)
- [After 100,000 batches](longevity.md)
- [Big proofs: a majority checks, everyone stores, and dead proofs are punched out](big-proofs.md)
- [Why five busy coordinators swung between saturation and a pause](swings.md)
- [Twenty seconds without one node jammed the other four for good](standby-jam.md)
- [The brief, the peer, and two flaky tests that were real bugs](after-the-speed-work.md)
