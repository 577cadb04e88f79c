# The journal

One file for each key decision: the problem, the options with their numbers, the choice, and the
wrong guesses. Each was written at the time, so later entries may overtake earlier figures.
"The design" is the plan that came before any code. [The architecture](../docs/architecture.md) is what became of it.
The commit beside an entry is where its code, or the chief part of it, came in. [The bugs](bugs/README.md) have a folder of their own.
Many entries end with the exact rules and rare cases that the manual leaves out.

## The main job

- [The scheduler: measured time, shares with lending, and what each rule is worth](scheduler.md) · `9f40f53`
- [Every rule of the scheduler, at release 0.4.0](scheduler-rules.md)
- [Racing: a last call for each job, inside a budget](racing.md) · `cf865f3`
- [Random scenarios found what the tuned ones hid](survey.md) · `8ad212d`
- [A survey of feasible scenarios, with a separate reference scheduler](feasible-survey.md)
- [Attacking the market's money and records](economics.md) · `56f0070`
- [What each attack on the market costs and buys](attack-figures.md)
- [One state machine for the lease, and making good](making-good.md)
- [Scheduling spans: a price for each shape, and the tail that stayed](scheduling-spans.md)
- [Spans in the market: money job by job, one lease by its top](spans.md)
- [A scale for declared work](work-scale.md)
- [How a daemon runs a span](daemon-spans.md)
- [A prover gives a job back, and a panel says whether the job is failing](give-back.md) · `d5db04a`
- [Each leaf has its own work, and each batch its own tree](uneven-batches.md) · `89595c8`
- [Any number of leaves, and machines that say what they can do](any-number-of-leaves.md)
- [Racing a first batch, and an offer that has no answer](early-races.md)
- [A level in three round trips: pushed inputs, deliveries that claim, and notices](notices.md)
- [What a span asks of coordinators, history and the audit](spans-in-coordinators.md)
- [A root's verdicts are its custody](early-custody.md)
- [A block in eight round trips, on warm connections](eight-round-trips.md)
- [What drills of real time showed: cold connections, late races, and a coarse clock](real-time-drills.md)
- [What short windows change in racing](short-windows.md)
- [Bytes, checks and orders burn a fee](burnt-fees.md) · `9f3bb43`
- [A wrong slash: proofs that arrive faster than they can be checked](check-backlog.md) · `47c7222`
- [A wrong slash: proofs that cannot get through at all](congestion.md) · `aa36e7a`
- [A wrong slash: a job's bytes need time, and bandwidth](long-proofs.md) · `b6b5f5c`
- [The collapse was a queue for handshakes](collapse.md) · `7963909`
- [The market forgets settled work, and history answers for it](market-memory.md) · `bf91061`
- [What a command costs the market](market-cost.md) · `f86bbd8`
- [The market in checksummed pages](pages.md)
- [A backlog must not lower capacity](backlog-cost.md)
- [A burst wore the governor's rate down](governor.md)
- [Abandoning batches, and starting from an earlier final state](abandoning.md) · `a2ed165`
- [A quote is a queue model, and a measured slowdown](quotes.md)
- [A majority's copies, and why long proofs collapsed](majority-copies.md)
- [Long proofs were held back by the governor, by holes and by fresh pages](data-plane-speed.md)
- [The data plane's exact rules, at release 0.4.0](data-plane-rules.md)
- [A worker has one link, and a credential that is not a coordinator's](worker-link.md)
- [A drill's provers wait out their own checks](load-for-workers.md) · `d660bdf`

## Proofs, clients and the command line

- [Ethereum behind a provider that refuses, lags and forgets](bad-providers.md)
- [What a rollup's contract may take](the-operators-line.md)
- [What a number means without an epoch](a-number-without-an-epoch.md)
- [A rollup in any language: a local service, and labels](rollup-service.md)
- [Proof systems declare their costs, and a majority signs them](declarations.md)
- [A panel waits until the deadline for every member that has not had the job](panel-waits-for-its-members.md)
- [A prover runs a leaf first, and an objection costs only that rollup's offers](objections.md)
- [A client's URLs and its note say which network it believes](client-fence.md)
- [Every amount is a majority's, also a busy account's](agreed-amounts.md)
- [Certificates, and how a contract learns of new members](certificates.md)
- [One poster of transactions, with no file](poster.md)
- [The bridge's part of the market, and what is left to wire up](bridge.md)
- [What real systems do, and what we took](other-systems.md)
- [The stand-in proof](stand-in-proofs.md) · `9f0af52`
- [A stand-in that carries its seals, and what spans leave of the profile](recursive-stand-in.md)
- [What single jobs cost since spans](single-jobs-cost.md)
- [How SP1 and RISC Zero would fit the backend protocol](sp1-and-risc-zero.md)
- [A backend is a program on a pipe](backend-protocol.md) · `a49fdc9`
- [When a checker gives no answer](backend-failures.md) · `95fa13f`
- [A real proof system, and what it showed to be wrong with the interface](plonky2.md) · `87bde6c`
- [OpenVM in a child process](openvm.md)
- [A rollup's program is untrusted, so the checker does the binding](zkvm-binding.md)
- [An independent reading of the zkVM guests and checkers](zkvm-review.md)
- [A zkVM's budget counts all that a prover does, and its final proof needs no plan](zkvm-port.md)
- [Real proofs among cheaters](zkvm-cheaters.md)
- [A GPU proves, and only the CPU judges a program](gpu-build.md)
- [One daemon drives all of a server's GPUs](several-gpus.md)
- [Keeping a GPU busy](gpu-speed.md)
- [A contract verifies the final proof](wrap.md)
- [The EVM rollup's state is a block hash](evm-state.md)
- [The EVM batcher has no database](evm-batcher.md)
- [What a client signs, and how errors travel](signed-requests.md) · `cce2f08`
- [Addresses have a checksum for people, and stay in lower case for programs](address-checksums.md)
- [An operator asks ahead of time, at both ends of a batch](asking-ahead.md)
- [Each coordinator times a batch's critical path for itself](time-split.md)
- [The client hedges, and does not time out and retry](client-hedging.md) · `7f541f1`
- [JSON is the gRPC service, called from inside](json-api.md) · `afa0888`
- [The explorer: a crown of 511 jobs, from reads that write nothing](explorer.md) · `81cea03`
- [Writing down what only the Rust knew](other-languages.md) · `4bf1b08`
- [The prover daemon](prover-daemon.md) · `73cf853`
- [The command line, and the dev network](command-line.md) · `c5313cb`
- [The first ten minutes, from the README alone](first-ten-minutes.md) · `ccd4498`
- [Timing each new feature as a user meets it](features-timed.md)
- [The daemon passes on offers, and then rests](prudence.md) · `bc98a61`
- [When the daemon gives a job back](giving-back-in-the-daemon.md) · `d5db04a`
- [The daemon owns its device, and makes good](device.md)
- [Farms: a name for each daemon, and who has it](farms.md)
- [Probes, metrics and a ceremony with no signatures](operations.md) · `bf894b3`

## Coordinators

- [An entry is only ever applied under its own rules](upgrades.md) · `a65e6da`
- [The boot gate asks everybody twice](boot-gate.md) · `f20e3ec`
- [A restart need not wait for everybody](watermark.md)
- [After an outage, nothing is decided by the old time](time-in-doubt.md)
- [What the members say of Ethereum counts only if a majority says it at once](majority-at-once.md)
- [Old disks expire, and networks have fewer shapes](old-disks-expire.md)
- [The losses and wrong answers that nothing inside can prevent](what-cannot-be-prevented.md)
- [Receipts in the log, in place of an inquiry](receipts.md)
- [A proof that only waits for its check is not raced](check-queue.md)
- [Batching, pipelining and failover in the replicated log](consensus-speed.md) · `f20e3ec`
- [The coordinator's shell: one pulse, one lock, four lanes](coordinator-shell.md) · `03b53eb`
- [A coordinator is layers of small parts, and no longer one `Node`](coordinator-layers.md) · `6814c67`
- [Vetting: groups that size themselves, and whom to wait for](vetting.md) · `03b53eb`
- [Blobs go in append-only segments, and nothing on disk records a deletion](blob-store.md) · `a29c981`
- [History is one chapter for each log entry](history-and-repair.md) · `a29c981`
- [Old history moves to an object store, under a catalog that the node signs](history-store.md)
- [Unpaid bytes stopped coordinators: check first, reserve, and then store](disk-space.md)
- [A number for the data directory's layout, and a test that keeps it true](layout.md) · `2690fc4`
- [Changing the coordinators](membership.md) · `e112ae0`
- [Rules and proof systems change by amendment](amendments.md)
- [An operator caps its fee, and a prover sets conditions](naming-a-price.md)
- [Several hot keys, withdrawals at work, and a rollup's change of operator](keys-and-owners.md)
- [Rewards refill a farm's stake](refilling-stake.md)
- [A proven farm's new machines](new-machines.md)
- [The price follows the load](price.md)
- [A rollup changes its terms](changing-terms.md)
- [What users see of the bridge, and the whole on real processes](showing-the-bridge.md)
- [A review of the bridge, which is no audit](bridge-review.md)
- [Audits resume, and read in bulk](resuming-audits.md)
- [Noticing that a replica has gone wrong](divergence.md) · `3392796`
- [What one lying coordinator could still do](lying-coordinators.md) · `8c79b25`
- [Clock errors that added up](clocks.md)
- [A trust anchor, and refusing forks](trust-anchor.md)
- [A backup that needs no stop](backups.md)
- [One way to give history up: generations](generations.md)
- [TLS with no certificate authority](tls.md) · `f250996`
- [Stake, not address, tells a prover from a flood](hostile-port.md) · `98a8b4f`

## Finding out whether it holds

- [Each change to an existing check, what it lets through, and who read it](changed-checks.md)
- [Upgrades are tested with each release's real program](upgrade-test.md)
- [A release knows one predecessor, and clients state their release](one-predecessor.md)
- [One check for each commit, and one for each release](two-checks.md)
- [The first runs of the release's check](release-check.md)
- [The checker folds a history into stories, and forgets the settled ones](history-checker.md) · `3d926a3`
- [The simulator runs the real market and models the rest](simulator.md) · `4549c26`
- [Drills break real processes from user space](drills.md) · `58ff85a`
- [A drill's shares meet in the ledger](shares.md) · `ccb0c83`
- [Whole coordinators in a seeded simulation](seeded-simulation.md) · `ff21e1a`
- [Fuzzing on stable Rust, through public seams](fuzzing.md) · `2756fbe`
- [Checks that had been eased](bent-checks.md)
- [Overload, and a long run, on real processes](overload-on-real-processes.md)
- [Can the tests fail? Fifteen planted bugs](planted-bugs.md) · `2756fbe`
- [Real power cuts, partitions and full disks](power-cuts.md)
- [Failover under load, and two things that made it slow](failover.md) · `977a0f6`
- [A leader is alive only if long packets pass](long-pings.md)
- [A failover that follows the round trip](election-timeout.md)
- [One block over real TCP](real-tcp.md)
- [`gigagas.toml` on separate machines](gigagas.md)
- [The target, in the simulator](half-the-cost.md)
- [Spans under load, and whole servers for tight batches](whole-servers.md)
- [The tail of a tight batch](tail-of-a-block.md)
- [Where the time goes at full size, on separate machines](where-the-time-goes.md)
- [The target on separate machines: the slowest worker sets the pace](the-target-on-separate-machines.md)
- [Slow witnesses throttled offers, and broke spans up](slow-witnesses.md)
- [A backlog broke spans up, and that kept the backlog](backlogs-keep-spans.md)
- [A crowded fleet keeps its rows whole](rows.md)
- [The figures of release 0.1.0, and what a hundred times the load would need](figures-of-0.1.md)
- [The smaller figures of release 0.4.0](figures-of-0.4.md)
- [Release 0.4.0, in turn with 0.3.0 and 0.1.0](releases-in-turn.md)
- [A check from outside](outside-check.md)
- [A newcomer's test of release 0.4](newcomer-0.4.md)
- [The smaller changes of each release](smaller-changes.md)
- [An attack by a stranger to the code](attack.md) · `ba44250`

## Speed and scale

- [Why the target is late on separate machines](late-at-full-size.md)
- [The simulator's waits between workers](waits-between-workers.md)
- [Tight bytes first](tight-bytes-first.md)
- [Blocks that stay whole, and start early](early-blocks.md)
- [The target on separate machines, with rows and the tight lane](full-size-after-rows.md)
- [The baseline](baseline.md) · `3d69505`
- [Overload must cost time, and not the leader](overload.md) · `f854b92`
- [Throughput on one machine: 7,500 jobs a second, and what is in the way](throughput.md)
- [From 7,100 jobs a second to 10,000, and why the p99 is still over 100 ms](saturation.md) · `553b170`
- [Where an acknowledgement's time goes, and the market's lock](market-lock.md) · `e1348aa`
- [A job's calls ride on its work stream](errands.md) · `a46862c`
- [20,000 provers on five machines](scale.md) · `ed98954`
- [The network measures what its lines carry](full-lines.md)
- [One rollup could not send 256 witnesses a second across an ocean](witness-window.md)
- [Cheap witnesses: large groups, one round with their batch, and four crossings](cheap-witnesses.md)
- [Witnesses among uneven workers: by their pace, and with an open window](uneven-workers.md)
- [A rollup's batches, side by side](side-by-side.md)
- [Drills over real TCP, and what they count](drills-over-tcp.md)
- [Where five coordinators break](breaking-point.md) · `e678a89`
- [After 100,000 batches](longevity.md) · `6bba395`
- [Big proofs: a majority checks, everyone stores, and dead proofs are punched out](big-proofs.md) · `4a4c517`
- [Pushed confirmations, reads in one round trip, and what an idle node does](pushed-confirmations.md)
- [The CPU time of a tiny job](cpu-for-each-job.md)
- [Why five busy coordinators swung between saturation and a pause](swings.md) · `423a583`
- [Twenty seconds without one node jammed the other four for good](standby-jam.md) · `d002a5d`
- [The brief, the peer, and three flaky tests](after-the-speed-work.md) · `5f2f420`

## Work that was set aside

Commit `21b9819` has worker processes, zkVM backends and settlement contracts. It was unfinished, and one of its tests failed
now and then: `lost_inputs::a_prover_whose_inputs_come_late_works_on_in_the_margin_after_expiry`. That test, and the code
that it exercises, are not in use. The commit is merged into the history with none of its files.

## Losers that can be checked out

These were committed and then taken out. Other options were tried without a commit, or only argued
about, and have nothing but what their entry says.

| lost | in | to |
|---|---|---|
| [Doubling the top 15 jobs](racing.md), as the design had it | `10c55b7` | a last call for each job, `cf865f3` |
| [Blobs in fjall, and in a file each](blob-store.md) | `b3f9b70` | segments |
| [Drawing from the reserve by score](market-cost.md) | `3694e60` | drawing by place, `f86bbd8` |
| [Leaving proofs in the page cache until they are merged](big-proofs.md) | `55f5aa2` | the latest eight segments, `979c0f4` |
| [Answering about a closed batch without a barrier](after-the-speed-work.md) | `7ca06ac` | the barrier, `5f2f420` |
| [Refusing readers early at a straggler's barrier](breaking-point.md) | `aa78148` | nothing: it was untried at scale, `c950662` |
| [Capping the doubt that one outage brings](survey.md) | `7b97251` | a pardon once the prover is on time again, `ebe6fb3` |
| [The lowest level first within a batch](survey.md) | `0edd45e` | the highest first, `9e13bb8` |
