# The journal

One file for each key decision: the problem, the options with their numbers, the choice, and the
wrong guesses. Each was written at the time, so later entries may overtake earlier figures.
"The design" is the plan that came before any code. [The architecture](../docs/architecture.md) is what became of it.
The commit beside an entry is where its code, or the chief part of it, came in. [The bugs](#bugs) are listed apart, at the end.

## The main job

- [The scheduler: measured time, shares with lending, and what each rule is worth](scheduler.md) · `9f40f53`
- [Racing: a last call for each job, inside a budget](racing.md) · `cf865f3`
- [Random scenarios found what the tuned ones hid](survey.md) · `8ad212d`
- [A survey of feasible scenarios, with a separate reference scheduler](feasible-survey.md)
- [Attacking the market's money and records](economics.md) · `56f0070`
- [A prover gives a job back, and a panel says whether the job is failing](give-back.md) · `d5db04a`
- [Each leaf has its own work, and each batch its own tree](uneven-batches.md) · `89595c8`
- [Any number of leaves, and machines that say what they can do](any-number-of-leaves.md)
- [Racing a first batch, and an offer that has no answer](early-races.md)
- [What short windows change in racing](short-windows.md)
- [Bytes, checks and orders burn a fee](burnt-fees.md) · `9f3bb43`
- [A wrong slash: proofs that arrive faster than they can be checked](check-backlog.md) · `47c7222`
- [A wrong slash: proofs that cannot get through at all](congestion.md) · `aa36e7a`
- [A wrong slash: a job's bytes need time, and bandwidth](long-proofs.md) · `b6b5f5c`
- [The collapse was a queue for handshakes](collapse.md) · `7963909`
- [The market forgets settled work, and history answers for it](market-memory.md) · `bf91061`
- [What a command costs the market](market-cost.md) · `f86bbd8`
- [A backlog must not lower capacity](backlog-cost.md)
- [Abandoning batches, and starting from an earlier final state](abandoning.md) · `a2ed165`
- [A quote is a queue model, and a measured slowdown](quotes.md)
- [A majority's copies, and why long proofs collapsed](majority-copies.md)
- [A worker has one link, and a credential that is not a coordinator's](worker-link.md)
- [A drill's provers wait out their own checks](load-for-workers.md) · `d660bdf`

## Proofs, clients and the command line

- [Proof systems declare their costs, and a majority signs them](declarations.md)
- [A prover runs a leaf first, and an objection costs only that rollup's offers](objections.md)
- [The stand-in proof](stand-in-proofs.md) · `9f0af52`
- [A backend is a program on a pipe](backend-protocol.md) · `a49fdc9`
- [When a checker gives no answer](backend-failures.md) · `95fa13f`
- [A real proof system, and what it showed to be wrong with the interface](plonky2.md) · `87bde6c`
- [OpenVM in a child process](openvm.md)
- [A rollup's program is untrusted, so the checker does the binding](zkvm-binding.md)
- [An independent reading of the zkVM guests and checkers](zkvm-review.md)
- [A zkVM's budget counts all that a prover does, and its final proof needs no plan](zkvm-port.md)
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
- [The daemon passes on offers, and then rests](prudence.md) · `bc98a61`
- [When the daemon gives a job back](giving-back-in-the-daemon.md) · `d5db04a`
- [Farms: a name for each daemon, and who has it](farms.md)
- [Probes, metrics and a ceremony with no signatures](operations.md) · `bf894b3`

## Coordinators

- [An entry is only ever applied under its own rules](upgrades.md) · `a65e6da`
- [The boot gate asks everybody twice](boot-gate.md) · `f20e3ec`
- [A restart need not wait for everybody](watermark.md)
- [Receipts in the log, in place of an inquiry](receipts.md)
- [A proof that only waits for its check is not raced](check-queue.md)
- [Batching, pipelining and failover in the replicated log](consensus-speed.md) · `f20e3ec`
- [The coordinator's shell: one pulse, one lock, four lanes](coordinator-shell.md) · `03b53eb`
- [A coordinator is layers of small parts, and no longer one `Node`](coordinator-layers.md) · `6814c67`
- [Vetting: groups that size themselves, and whom to wait for](vetting.md) · `03b53eb`
- [Blobs go in append-only segments, and nothing on disk records a deletion](blob-store.md) · `a29c981`
- [History is one chapter for each log entry](history-and-repair.md) · `a29c981`
- [Unpaid bytes stopped coordinators: check first, reserve, and then store](disk-space.md)
- [A number for the data directory's layout, and a test that keeps it true](layout.md) · `2690fc4`
- [Changing the coordinators](membership.md) · `e112ae0`
- [Rules and proof systems change by amendment](amendments.md)
- [An operator caps its fee, and a prover sets conditions](naming-a-price.md)
- [Several hot keys, withdrawals at work, and a rollup's change of operator](keys-and-owners.md)
- [Noticing that a replica has gone wrong](divergence.md) · `3392796`
- [What one lying coordinator could still do](lying-coordinators.md) · `8c79b25`
- [Clock errors that added up](clocks.md)
- [A trust anchor, and refusing forks](trust-anchor.md)
- [TLS with no certificate authority](tls.md) · `f250996`
- [Stake, not address, tells a prover from a flood](hostile-port.md) · `98a8b4f`

## Finding out whether it holds

- [Upgrades are tested with each release's real program](upgrade-test.md)
- [The checker folds a history into stories, and forgets the settled ones](history-checker.md) · `3d926a3`
- [The simulator runs the real market and models the rest](simulator.md) · `4549c26`
- [Drills break real processes from user space](drills.md) · `58ff85a`
- [A drill's shares meet in the ledger](shares.md) · `ccb0c83`
- [Whole coordinators in a seeded simulation](seeded-simulation.md) · `ff21e1a`
- [Fuzzing on stable Rust, through public seams](fuzzing.md) · `2756fbe`
- [Can the tests fail? Fifteen planted bugs](planted-bugs.md) · `2756fbe`
- [Real power cuts, partitions and full disks](power-cuts.md)
- [Failover under load, and two things that made it slow](failover.md) · `977a0f6`
- [A failover that follows the round trip](election-timeout.md)
- [One block over real TCP](real-tcp.md)
- [A check from outside](outside-check.md)
- [An attack by a stranger to the code](attack.md) · `ba44250`

## Speed and scale

- [The baseline](baseline.md) · `3d69505`
- [Overload must cost time, and not the leader](overload.md) · `f854b92`
- [Throughput on one machine: 7,500 jobs a second, and what is in the way](throughput.md)
- [From 7,100 jobs a second to 10,000, and why the p99 is still over 100 ms](saturation.md) · `553b170`
- [Where an acknowledgement's time goes, and the market's lock](market-lock.md) · `e1348aa`
- [A job's calls ride on its work stream](errands.md) · `a46862c`
- [20,000 provers on five machines](scale.md) · `ed98954`
- [Where five coordinators break](breaking-point.md) · `e678a89`
- [After 100,000 batches](longevity.md) · `6bba395`
- [Big proofs: a majority checks, everyone stores, and dead proofs are punched out](big-proofs.md) · `4a4c517`
- [Pushed confirmations, reads in one round trip, and what an idle node does](pushed-confirmations.md)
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

# Bugs

One file for each: how it showed, its cause, the fix, what that cost, and its test. What is still open of them is in
[the known issues](../README.md#known-issues). [One table](cost-of-fixes.md) sums up the costs.
The outside cases that they name were scripts for real processes. Commit `388aeff` has them, in `testing/outside/cases`.

## Lost data, and damage that lasts

- [After one power cut to all, no node had the ledger or the final proofs](bug-power-cut-loses-history.md)
- [After one flipped bit a node left ledger entries out, or stopped at every start](bug-history-with-a-hole.md)
- [Five seconds of failed syncs lost final proofs at the next reboot](bug-failed-sync.md)
- [Each store had its own idea of damage, and destroyed sound data](bug-three-rules-for-one-disk.md)
- [After one flipped bit a node could serve a final proof with other bytes after it](bug-padded-final-proof.md)
- [One member's long proposal made every node discard its log](bug-long-entry.md)
- [A key that went back to its first machine voted on its old disk, and payments were lost](bug-stale-watermark.md)
- [A machine that was restored with its memory voted on its old disk](bug-restored-memory.md)
- [A client that had seen a change of members believed founders that had forgotten it](bug-client-believes-restored-founders.md)
- [A removed key that was half of a restored anchor held the node at its gate](bug-thief-confirms-restored-anchor.md)
- [A restored node passed its boot gate under members that it knew to be outdated](bug-floor-of-an-old-era.md)
- [A restored node kept the proof of a lost change to itself](bug-proof-not-relayed.md)
- [Removed keys captured restored nodes by calling first](bug-first-branch-wins.md)
- [Three restores that no proof of a change can stop](restore-limits.md)
- [A backup with the longest log kept a running majority waiting for 30 s](bug-backup-holds-the-floor.md)
- [One moment of missing inputs excused a job's stallers for good](bug-missing-inputs-excused-for-good.md)
- [Workers with exabytes free overflowed the sum of reservations](bug-absurd-worker-space.md)
- [Some seeds did not replay exactly](bug-seeds-did-not-replay.md)
- [Two keys that moved together and went back together lost acknowledged writes](bug-two-keys-go-back.md)
- [A backup from the time of one member became a network of its own](bug-old-roster.md)
- [A node that missed a removal and the removed key acknowledge a payment that is then lost](bug-removal-reported-early.md)
- [One message from a removed key or a newcomer crashes the members for good](bug-last-term.md)
- [After two changes of members in a row, the members cannot be listed](bug-stale-consent.md)
- [A refused abandon drops the batch once it exists](bug-refused-abandon.md)
- [An old disk admits a newcomer whose change was cancelled](bug-cancelled-newcomer.md)
- [After a reboot, one peer could overwrite committed entries](bug-commit-point.md)
- [A failed write destroyed a good proof or configuration file](bug-files-overwritten-in-place.md)
- [`docker compose down` and `up` lost the keys, and could found several networks](bug-compose-down.md)
- [A restore from one backup waited for ever, and nothing said why](bug-restore-from-one-backup.md)
- [A restarted node logged "dropped a corrupt blob" on a sound disk](bug-corrupt-blob-on-a-sound-disk.md)
- [After old backups were restored, no later change of members renewed the anchors](bug-anchor-of-a-lost-change.md)
- [Keys that came and went while a member was away can mislead it, though their removal was reported complete](bug-era-between-anchors.md)
- [A node that missed a removal goes on hearing the removed key after it is back in touch](bug-thief-outlasts-the-cut.md)
- [On a full disk, a new member said that it had history which was only in its memory](bug-ready-with-history-in-memory.md)
- [Removed keys capture a node as it starts, though all its members are up](bug-stranger-heard-first.md)
- [Old members whose anchors are restored too can serve without a change that they have forgotten](bug-restored-anchors-fork.md)

## Wrong answers

- [Equal transfers all print "Paid", and only some are paid](bug-equal-transfers.md)
- ["Refused; nothing changed", and then it applies](bug-refused-then-applied.md)
- [Following the advice after status 5 pays twice](bug-wrong-nonce-advice.md)
- [An order applies twice if a clone of the signer goes between](bug-clone-forgets-order.md)
- [A transfer that has paid exits with 5, and gives no nonce](bug-paid-but-status-5.md)
- [A command exits with 0 when its reader has gone](bug-closed-pipe.md)
- [One coordinator makes the command line report what never happened](bug-one-coordinator-answers.md)
- [After a pause, an overdue batch was reported on time](bug-late-after-a-pause.md)
- [After all nodes restarted, rewards were dated from before the outage](bug-stale-time-after-a-restart.md)
- [A sound job was shown as failing, so its operator abandoned it](bug-sound-job-shown-as-failing.md)
- [A few stallers kept an unprovable job from ever being reported](bug-unprovable-job-never-reported.md)
- [A job that every daemon passed on was never proved, and never reported](bug-job-that-all-pass-on.md)
- [A rollup's user could set the operator's fee](bug-user-sets-the-fee.md)
- [One answer makes the ledger's stream skip entries for good](bug-ledger-stream-gap.md)
- [One coordinator's false ledger passes the audit](bug-false-ledger-audit.md)
- [A repairing node took history, a final proof or a snapshot on one peer's word](bug-one-peers-word.md)
- [The explorer said "On time" while a batch was expected late](bug-batch-at-risk-in-a-long-backlog.md)
- [A node that was cut off still gave a job's inputs](bug-inputs-from-a-cut-off-node.md)
- [A replica that had diverged went on answering for some seconds](bug-diverged-replica-serves.md)
- [After the clocks were a year ahead, the ledger's dates stood still for a year](bug-ledger-dates-stand-still.md)
- [Stake that was unbonded just after an outage could leave early](bug-early-unbonding.md)
- [One coordinator made a daemon stake more than its target](bug-false-stake.md)
- [A founder alone makes a client believe in a payment that never was](bug-former-majority.md)
- [One coordinator makes `batch watch` say that a sound batch is failing](bug-false-failing.md)
- [`stake unbond` leaves most of the stake in place](bug-all-of-the-stake.md)
- [A job whose bond no prover would risk waited, and nobody was told why](bug-bond-above-every-limit.md)
- [A newcomer that is still learning passes for a voter](bug-learner-s-false-anchor.md)
- [A command pays, and then fails because it cannot write](bug-paid-but-cannot-print.md)
- [Clocks that were behind could move the time on, at its very end](bug-end-of-time.md)
- [A leader with damaged memory taught it to a member that had been away, and then answered wrongly for good](bug-damage-spread-by-a-snapshot.md)
- [Abandoning a batch that rewound undid the rewind in silence](bug-abandon-undoes-rewind.md)
- [A prover's welcome, and the receipt for a repeat, could come from damaged memory](bug-welcome-from-damaged-memory.md)
- [Blank lines were proved as transactions, and a huge file was read whole](bug-blank-lines-proved.md)
- [The alert for late batches was silent after a long outage](bug-late-alert-after-outage.md)
- [A withdrawal and an idle farm were given false reasons](bug-false-reasons.md)
- [A name was dialled as if it had one address](bug-silent-first-address.md)
- [Behind a proxy, the errors did not say what to do](bug-behind-a-proxy.md)
- [A call that the network lacked was retried, and reported as unreachable](bug-unimplemented-call-retried.md)
- [The right password did not open some keystores of ethers and geth](bug-foreign-keystores.md)

## Crashes, hangs, and resources that anybody could use up

- [A removed key can name a stranger to a node that is cut off, and the stranger can then stop the network](bug-keys-named-by-a-removed-key.md)
- [Free announcements stalled every replica](bug-announcements-woke-every-panel.md)
- [A backend that was out for a moment idled its daemon for good](bug-backend-flicker.md)
- [One job with a bad proof took its provers out of service for good](bug-bad-proof-became-the-test.md)
- [A burst of forgeries took the space that open batches need](bug-burst-of-forgeries.md)
- [After a power cut, sound members waited for a node that had been removed](bug-cold-start-waits-for-leaver.md)
- [After a power cut, sound members waited for a dead newcomer](bug-cold-start-waits-for-newcomer.md)
- [Offers that lapsed earned a connection gigabytes of free traffic](bug-credit-for-lapsed-offers.md)
- [Small forgeries filled every disk, and single reads took gigabytes](bug-crowded-log-entry.md)
- [A leader that cannot be dialled is never replaced](bug-deaf-leader.md)
- [One lost heartbeat could cost an election](bug-lost-heartbeat.md)
- [One coordinator could stop all the others by saying that their keys had run elsewhere](bug-false-incarnation.md)
- [A daemon that was leaving made its successor exit too](bug-farewell-evicts-successor.md)
- [Machine names stayed in every node's memory for good, for nothing](bug-free-machine-names.md)
- [A full node could not delete what nobody needed, and never recovered](bug-full-node-stays-full.md)
- [A flood from my own address keeps me from connecting](bug-handshake-line.md)
- [Offers that lapse filled every disk, for nothing](bug-lapses-fill-disks.md)
- [A large final proof or slash report could never be fetched on a slow line](bug-large-final-proof.md)
- [A stranger's call for an empty page of rollups held the market for all of them](bug-last-page-of-rollups.md)
- [Refused proofs took the disk space that open batches had reserved](bug-late-proofs-fill-disks.md)
- [A lone broken prover seemed to give one job back for ever](bug-lone-broken-prover.md)
- [One coordinator idled a daemon for good, by making losses up](bug-made-up-losses.md)
- [One coordinator could fill the memory of all the others](bug-member-fills-memory.md)
- [Whoever could crash a backend failed other provers' checks](bug-new-accounts-restart-checkers.md)
- [A stolen key could not be revoked while the disks were full](bug-no-revocation-on-full-disks.md)
- [One coordinator that refused twice stopped a daemon](bug-one-refusal-stops-daemon.md)
- [A leader that reaches only one follower delays the election by seconds](bug-partly-cut-leader.md)
- [A stranger's handshakes on the peer port slow the whole network](bug-peer-handshakes.md)
- [A read of something that no node has took 39 s to fail](bug-read-of-what-nobody-has.md)
- [One coordinator that refused an announcement stopped a daemon](bug-refused-announcement.md)
- [With a large `max_slots`, two announcements crashed every node](bug-rules-that-overflow.md)
- [A rebooted node never rejoined beside one dead member and one very slow one](bug-slow-barrier.md)
- [A checker that was slow to die froze its coordinator](bug-slow-death.md)
- [A slow disk can cost a leader its place](bug-slow-directory-sync.md)
- [With `old_disks`, a rebooted node stayed behind its gate for good](bug-stale-partial-survey.md)
- [One coordinator made a daemon of two slots run 515 threads](bug-swamped-daemon.md)
- [A thief's machines kept the owner out after its hot key was revoked](bug-thief-keeps-machines.md)
- [A thief's connections kept a staked client's rates after its key was revoked](bug-thief-keeps-rates.md)
- [A node stopped because its key had "been started elsewhere", though it had not](bug-unfinished-incarnation.md)
- [The SDK fails on a value from a later version](bug-unknown-values.md)
- [A backend's batch reserved 2 GiB for 4,990, and its forgery kept 4 MiB for 200](bug-unpriced-backend-space.md)
- [A stranger with no key made a node hold gigabytes](bug-unread-answers.md)
- [A stolen keystore's password was cheap to guess](bug-weak-keystores.md)
- [A sound majority has no leader for a minute after it has replaced a censor](bug-barred-censor-blocks-elections.md)
- [A node with a damaged genesis file blamed its data directory](bug-damaged-genesis-file.md)
- [Others' unpaid batches kept my rollup's first batch out](bug-first-batch-kept-out.md)
- [One coordinator could keep a daemon idle for good](bug-hidden-offers.md)
- [A flood of requests for the metrics could hold up the market](bug-metrics-flood.md)
- [With `old_disks`, a majority that has a newcomer in it never starts again](bug-newcomer-s-fence-refused.md)
- [A member that missed an addition does not find the newcomers](bug-newcomers-not-found.md)
- [Another program filled the disks, and the nodes stopped](bug-others-fill-disks.md)
- [A node stopped for good when its directory's note was cut short](bug-owner-note-cut-short.md)
- [A node said that it was ready while every call to it hung](bug-ready-while-in-doubt.md)
- [A rule of the market could change without its version, and an upgrade then stopped replicas](bug-rules-change-unnoticed.md)
- [Fetching a final proof never ends](bug-split-final-proof.md)
- [After a steep fall in capacity, queues are long for more than 90 seconds](bug-steep-fall.md)
- [A node or a daemon crashed when its log could not be written](bug-unwritable-log.md)
- [One bad batch kept provers in their self-tests](bug-self-test-loop.md)
- [Output that nobody read froze its writer](bug-unread-log.md)
- [Provers took every connection](bug-provers-fill-the-door.md)
- [systemd stopped a unit for its backend's memory, and did not wait for the disk](bug-systemd-units.md)
- [A backend that was starting outlived a clean stop](bug-backend-outlives-its-host.md)
- [A daemon that had to leave lost bonds that it could have saved](bug-leaving-daemon-keeps-its-leases.md)
- [A node crashed if its anchor was renewed while it asked who the members are](bug-anchor-renewed-during-a-survey.md)
- [A newcomer became a member before it could answer clients](bug-promoted-in-doubt.md)
- [A network can hang if every machine reboots just as a newcomer gets its vote](bug-growing-from-one-hangs.md)
- [After reboots beside a dead member, a change of members takes half a minute](bug-change-waits-twice.md)
- [After a power cut during a change, the members wait for an entry that only a learner holds](bug-floor-that-nobody-reaches.md)
- [Just after a change of members, a majority of the new ones cannot start without the old](bug-new-members-wait-for-the-old.md)
- [A node says that it is ready while every call to it fails after 10 s](bug-ready-though-unconfirmed.md)
- [A restarted daemon never found a network whose members had all been replaced](bug-restart-after-all-members-left.md)
- [After an outage a client waits 20 s for two dead coordinators](bug-slow-client-after-an-outage.md)
- [A batch never got through a slow line](bug-slow-upload.md)
- [One member's malformed answer crashes a node that is leaving](bug-standing-without-an-era.md)
- [A member that missed a replacement keeps the newcomer out, and nobody serves](bug-voter-not-admitted.md)
- [Input that crashed a backend held up another rollup's batches](bug-batch-held-for-another-rollup.md)
- [A node stopped for good when its history met a disk that was full for a moment](bug-full-disk-taken-for-broken.md)
- [Introductions keep the members from connecting to a node that is not ready](bug-introductions-hold-the-door.md)
- [After a restore of every disk and anchor, a newcomer of a lost change stops the founders](bug-newcomer-of-a-lost-change.md)
- [Beside a dead member, a coordinator that was removed is slow to exit](bug-ten-seconds-become-fifteen.md)
- [A rollup could register a starting state from which it can never submit](bug-bad-start-state.md)
- [A lying leader can make a follower skip entries](bug-leader-with-two-logs.md)
- [A long download from the only coordinator in reach never ended](bug-lone-download.md)
- [A request with a head of 40 kB was taken, where the bound is 32 KiB](bug-long-request-head.md)
- [A page of another site could not resume a stream of events](bug-preflight-refused.md)
- [A restart of a large market at rest could take minutes](bug-slow-restart-at-rest.md)
- [A node that is cut off while it catches up follows a key that is removed meanwhile (open)](bug-thief-leads-a-node-that-catches-up.md)

## Slashes

- [One prover could put off everybody's slashes](bug-slashes-put-off.md)
- [A leader that kept a proof out of the log had its prover slashed](bug-censored-proof-slashed.md)
- [A leader that censors one account goes on leading](bug-censoring-leader.md)
- [An operator that paid nothing had an honest prover slashed](bug-batches-crowd-out-proofs.md)
- [Two paused coordinators of five got an honest daemon slashed](bug-two-paused-coordinators.md)
- [Wrong estimates of a job got honest provers slashed](bug-wrong-estimates-slashed-the-honest.md)
- [A daemon that was restarted at once lost leases that it had time for](bug-restarted-daemon-slashed.md)
- [One coordinator hid a lease from a restarted daemon, which was slashed](bug-hidden-lease.md)
- [A large leaf got a daemon on a steady line slashed](bug-large-leaf.md)
- [A job whose proof was too large slashed every daemon that tried it](bug-oversized-proof.md)
- [A daemon lost twice its `max_at_risk`](bug-over-the-limit.md)
- [After a false "won", a daemon took no notice of the slash that followed](bug-false-win-hid-a-slash.md)
- [Some leases had too little time for the network](bug-leases-too-short-for-the-network.md)
- [One coordinator's word had a late proof paid](bug-late-proof-paid.md)
- [Provers could earn minutes of grace for late proofs by claiming slowly](bug-grace-from-slow-claims.md)
- [A jam on the coordinators' links slowed no offers, and earned provers no grace](bug-jammed-links.md)
- [A bond stays locked for minutes if its proof came in time and was then lost](bug-bond-waits-for-a-lost-proof.md)
- [A coordinator could keep a daemon's report of a pass, and have it slashed with that later](bug-pass-held-back.md)
- [With a very short `slash_delay`, a staller was excused and not slashed](bug-staller-excused-early.md)
- [A leader that refused the checks on it could keep long records out of the log](bug-censor-of-long-records.md)
- [A give-back that a leader kept out of the log cost the bond](bug-censored-give-back.md)
- [One coordinator could cost a daemon its bond by dragging a download out](bug-dragged-download.md)
- [One coordinator could have a daemon on a slow line slashed, by making a large job look small](bug-false-input-size.md)
- [A node that started on an empty disk does not help to replace its first leader](bug-first-leader-unwatched.md)
- [While disks were short, a forgery cost only its bond](bug-forgery-on-short-disks.md)
- [A prover whose proof crashed the checkers avoided its strike by giving the job back](bug-give-back-avoids-the-strike.md)
- [A coordinator that hid a daemon's slashes let it pass `max_at_risk`](bug-hidden-slashes.md)
- [A daemon on a slow line claimed a leaf that nearly fitted in its lease, and was slashed](bug-hopeful-forecast.md)
- [One coordinator could have an honest daemon slashed, by keeping its claim](bug-kept-claim.md)
- [A daemon that runs out of time during an election is slashed, though nobody else is quick](bug-last-report-too-late.md)
- [A staller could keep a free give-back in reserve](bug-parked-give-back.md)
- [Coordinators that restarted forgot a proof, and its prover was slashed](bug-restart-forgets-a-proof.md)
- [A prover that revoked its hot key just after delivering kept its bond, and it stayed locked](bug-revoked-delivery-keeps-its-bond.md)
- [Under very short rules, stallers were excused before the coordinators could report](bug-short-rules-excuse-stallers.md)
- [A proof that a majority had was slashed, on the word of a coordinator that had lost its disk](bug-slash-on-a-forgetful-word.md)
- [One lease's slash waited while another's proof was being checked](bug-slash-waits-for-another-check.md)
- [While a coordinator is down, a prover can withhold a valid proof and keep its bond (a limit)](bug-withheld-proof-in-doubt.md)
- [A restarted daemon could give back a job that it had already proved, and lose the bond](bug-give-back-voids-a-proof.md)
- [While disks were short, a power cut made the coordinators forget a proof that they were checking](bug-no-memo-on-short-disks.md)
- [Revoking a hot key just after it had delivered a valid proof cost the bond](bug-revocation-voids-a-proof.md)
- [A change of members had a punctual proof slashed](bug-change-of-members-slashes-a-proof.md)
- [A daemon that was restarted during an outage gave up, and lost its bond](bug-daemon-starts-in-an-outage.md)
- [After a slow start, a staller was slashed minutes late](bug-first-leases-lasted-minutes.md)
- [After a restart, junk from a revoked key saved a staller's bond](bug-forgery-unchecked-after-a-restart.md)
- [After restarts of most coordinators, a late proof at a lagging one saved its bond](bug-late-proof-excused-after-restarts.md)
- [A proof was slashed if its first holder lost its disk before the second got it](bug-first-holder-loses-its-disk.md)
- [A daemon that was restarted under a lease could not fetch its inputs again in time](bug-restart-loses-inputs.md)
- [A coordinator whose machine was suspended could call a punctual proof late](bug-suspended-machine-dates-a-proof-late.md)
- [One coordinator that lied could save a staller's bond, when another rebooted or the members changed](bug-false-answer-to-an-inquiry.md)
- [A daemon whose proof came too late was slashed, where a report would have been free](bug-no-report-after-a-late-proof.md)
- [A proof that was sent in a short outage went unpaid, though the coordinators were back in time](bug-proof-waits-for-a-silent-member.md)
- [A censoring leader has a daemon slashed whose last report came just after the expiry](bug-report-in-the-grace-censored.md)
- [A daemon that was restarted on a new or read-only disk lost its bond](bug-restart-on-a-new-disk.md)

## Late batches

- [A job that takes far longer than declared is shown as failing, though it is sound](bug-slow-fleet-fails-sound-batches.md)
- [A fast minority that held its proofs back made most batches late](bug-sandbaggers-taught-longer-leases.md)
- [One minimum stake kept every job from an idle fleet](bug-fast-record-outweighed-misses.md)
- [An outage, or another rollup's endless job, sent idle daemons to rest for minutes](bug-idle-daemons-rest.md)
- [Long jobs took the slots that a short window needed](bug-long-jobs-took-the-room.md)
- [Beside 32 waiting rollups, a batch waited while the fleet was idle](bug-only-32-rollups-were-asked.md)
- [One unprovable batch with a long window tied up the fleet's stake](bug-bonds-waited-for-the-window.md)
- [A job that was harder than declared was given back for ever](bug-harder-job-never-got-the-time.md)
- [Jobs started on machines that could not finish in time](bug-slow-machines-missed-deadlines.md)
- [Stallers could hold all of a job's leases for hours](bug-leases-grew-without-limit.md)
- [One coordinator's false hints got many jobs done twice](bug-false-hints-doubled-work.md)
- [One rollup's tiny jobs ruined the records of honest provers](bug-tiny-jobs-ruined-records.md)
- [A few accounts could make every newcomer's lease last for hours](bug-accounts-compounded-first-leases.md)
- [Claiming a job and falsely giving it back could earn more than declining it](bug-false-reports-cost-no-more-than-a-lapse.md)
- [Fast machines stayed idle while batches were late](bug-fast-machines-stayed-idle.md)
- [Three names that came first left my rollup a twentieth of the fleet](bug-first-names-booked-the-fleet.md)
- [A flood under many rollup names made my batches late](bug-flood-under-many-names.md)
- [Free reports of lack of time might let stallers hold a job for minutes](bug-free-reports-lengthen-leases.md)
- [A machine that dropped all its leases every minute stayed half trusted](bug-habit-of-outages.md)
- [One proof that was held back bought 13% more time for the next](bug-held-back-proof-bought-time.md)
- [A flood of long jobs had most of its work done twice](bug-long-jobs-were-all-raced.md)
- [A rollup that started after very long jobs had filled the fleet waited for them](bug-no-slot-for-a-first-batch.md)
- [A new prover whose first offer lost a race waited two more minutes for work](bug-outrun-newcomer-lost-its-trial.md)
- [My long jobs never started while another rollup kept the fleet busy](bug-reserve-starved-long-jobs.md)
- [A rollup got its batches sooner by declaring a window that it could not keep](bug-short-window-jumped-the-queue.md)
- [A rollup that paid for a third of its work was served as fast as one that paid in full](bug-understated-work-was-served-as-well.md)
- [Jobs far harder than declared were each started a dozen times](bug-hard-jobs-were-raced-many-times.md)
- [On a busy fleet, a lasting flood under many names still made my batches late](bug-tiny-shares-took-whole-slots.md)
- [A newcomer that sent two batches at once was starved for good](bug-bursts-were-taken-for-a-flood.md)
- [A fast gang that dragged its leases made batches with short windows late](bug-fast-gang-passed-for-hard-jobs.md)
- [A prover could hold a large job up for nothing, by renewing its offer](bug-renewal-is-a-free-stall.md)
- [One slow second held offers back for a minute](bug-slow-second-holds-offers-back.md)
- [After an outage, the first prover back was given the others' finished jobs](bug-outage-starts-races.md)
- [Two hoarders in a row made every leaf seem hard](bug-hoarders-made-jobs-seem-hard.md)
- [A large leaf went round a fleet of very slow lines](bug-leaf-goes-round-slow-lines.md)
- [An outage of the coordinators made offers lapse](bug-outage-lapses-offers.md)
- [After one renewal, each lease of a large job was three times as long as the last](bug-renewal-lengthens-leases.md)
- [The market inferred the time for a second download, so a gateway could hide it and a staller feign it](bug-inferred-download-time.md)
- [A daemon went on claiming jobs for which it had too little memory](bug-small-machine-never-learns.md)
- [A prover with an unfit backend was told to start](bug-running-prover-told-to-start.md)
- [State that outlived its batch, its outage or its process](bug-state-that-outlives.md)

## Tests and tools

- [Tests could hang with no limit, or fail for starting too early](bug-tests-hang-or-race.md)
- [The check could fail on a newer Rust](bug-unpinned-toolchain.md)
- [A drill no longer notices one coordinator's wrong answer to a batch](bug-drills-outvoted-a-node.md)
- [The drill of skewed clocks raced the wall clock](bug-skew-drill-raced-its-admission.md)
- [The short drills failed on late marks when the machine was starved](bug-drills-judged-a-starved-machine.md)
- [A test of late inputs failed now and then (no bug in this code)](bug-late-inputs-test.md)
- [A test of a lying coordinator failed now and then, because its own observer was lied to](bug-onlooker-heard-the-liar.md)
- [A flipped bit in cached history gave a wrong page](bug-cached-history.md)
- [`batch verify --program` accepted the proof of another program](bug-verify-trusted-the-key.md)
- [A worker is a process with one link](worker-process.md)
- [Workers in the seeded simulation](worker-seeds.md)
- [Formats that never change again](frozen-formats.md)
- [Programs, plans and witnesses](programs-and-witnesses.md)
