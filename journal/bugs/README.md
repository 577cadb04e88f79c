# Bugs

One file for each: how it showed, its cause, the fix, what that cost, and its test. What is still open of them is in
[the known issues](../../docs/known-issues.md), with [their seeds and runs](open.md). [One table](../cost-of-fixes.md) sums up the costs.
The outside cases that they name were scripts for real processes. Commit `388aeff` has them, in `testing/outside/cases`.

## Lost data, and damage that lasts

- [The settler sent orphans after a provider's outage](orphans-sent-after-an-outage.md)
- [A stale settlement was never withdrawn](stale-settlement-stays.md)
- [Refused replacements raised the tip](poster-outbids-itself.md)
- [A backup whose log was cut short by one bad bit was called whole](backup-with-a-cut-log.md)
- [A rollback to too old a backup spoilt the right one](rollback-to-before-the-sheet.md)
- [A backup to a slow disk lacked the data of accepted batches](backup-to-a-slow-disk.md)
- [A rollback preferred a disk that lacked its history to whole backups](rollback-to-a-disk-with-gaps.md)
- [A rollback named the members of an anchor that was behind its log](rollback-by-a-stale-anchor.md)
- [History left the disks though the member outside the bucket had only its pages](evicted-on-pages-alone.md)
- [The last member outside a shared bucket was removed without a word](last-member-outside-the-bucket.md)
- [Restored files are not seen as copies, so the network forks with no `resume`](copied-files-not-seen.md)
- [A backup under load had final batches without their proofs](backup-lacks-final-proofs.md)
- [A backup of a repairing node claimed all that was acknowledged](backup-of-a-repairing-node.md)
- [A backup of a damaged store was called whole](damaged-backup-called-whole.md)
- [A backup into a pipe succeeded, and stored nothing](backup-into-a-pipe.md)
- [A sole member that was replaced served again when its volume was rolled back](replaced-sole-member-serves.md)
- [Two members that were misled at different times made a majority](misled-in-turn.md)
- [A network that was restored from before its latest sheet served, if its Ethereum nodes lagged](restored-behind-a-lagging-node.md)
- [A transfer to the bridge's or the token's address lost the money](transfer-to-the-bridge.md)
- [A deposit that was made was called not made](made-deposit-denied.md)
- [A provider's refusals raised the tip to the cap](refusals-raise-the-tip.md)
- [The settler settled the fork that the operator had left](settler-takes-the-left-fork.md)
- [After an abandon, a repeat paid twice or dropped the wrong batch](repeat-after-an-abandon.md)
- [A worker on a full disk exited with 0, undrained](full-worker-exits-undrained.md)
- [A rotten copy of a blob displaced the sound one](rotten-copy-displaces-a-sound-one.md)
- [A disk from an idle history that was given up omitted payments](idle-dead-history.md)
- [An old bucket brings nothing back to a node that has used another](old-bucket-given-back.md)
- [A node served the history that a restore had given up](history-of-a-dead-log.md)
- [A final proof that turned up again never reached the store](found-proof-not-sealed.md)
- [The old machine of a founder that had moved forked the network](old-host-of-a-mover.md)
- [A backup from before the upgrade still forked the network](backup-of-an-earlier-release.md)
- [A snapshot of a volume brought its seal back](seal-in-a-snapshot.md)
- [An operator's word outlived serving, and covered a later restore](word-outlives-serving.md)
- [Members left with the only copies of witnesses](leaver-with-an-absent-worker.md)
- [Leads to lost data in storage, and what became of each](leads-to-lost-data.md)
- [One restored founder of three forked the network](restored-founder-forks.md)
- [A restored node kept only the first of two changes, and forked](second-proof-dropped.md)
- [A member that missed a growth started the old era with restored machines](absent-member-and-restores.md)
- [Giving up the history stores lost final proofs](proofs-only-in-the-store.md)
- [A drain ended with 0 while its worker had the only copies](drain-without-evidence.md)
- [A batch became final though its proof could never be read](final-before-safe.md)
- [Six failed requests made a wiped node overwrite its catalog](unread-catalog-overwritten.md)
- [A node said that it was whole before it had looked into its store](whole-before-seeing-the-store.md)
- [The table that replaced a damaged one had no catalog](new-table-without-a-catalog.md)
- [A blob that moved slowly could be pruned at both ends](moved-blob-pruned-twice.md)
- [A late copy of an upload marked a program as stored that nobody had](late-copy-of-a-programs-upload.md)
- [After one power cut to all, no node had the ledger or the final proofs](power-cut-loses-history.md)
- [After one flipped bit a node left ledger entries out, or stopped at every start](history-with-a-hole.md)
- [Five seconds of failed syncs lost final proofs at the next reboot](failed-sync.md)
- [Each store had its own idea of damage, and destroyed sound data](three-rules-for-one-disk.md)
- [After one flipped bit a node could serve a final proof with other bytes after it](padded-final-proof.md)
- [One member's long proposal made every node discard its log](long-entry.md)
- [A key that went back to its first machine voted on its old disk, and payments were lost](stale-watermark.md)
- [A machine that was restored with its memory voted on its old disk](restored-memory.md)
- [A client that had seen a change of members believed founders that had forgotten it](client-believes-restored-founders.md)
- [A removed key that was half of a restored anchor held the node at its gate](thief-confirms-restored-anchor.md)
- [A restored node passed its boot gate under members that it knew to be outdated](floor-of-an-old-era.md)
- [A restored node kept the proof of a lost change to itself](proof-not-relayed.md)
- [A member whose anchor was late to give way stopped all the others](overruled-change-stops-members.md)
- [Removed keys captured restored nodes by calling first](first-branch-wins.md)
- [Three restores that no proof of a change can stop](../restore-limits.md)
- [A backup with the longest log kept a running majority waiting for 30 s](backup-holds-the-floor.md)
- [One moment of missing inputs excused a job's stallers for good](missing-inputs-excused-for-good.md)
- [Workers with exabytes free overflowed the sum of reservations](absurd-worker-space.md)
- [Some seeds did not replay exactly](seeds-did-not-replay.md)
- [A censor held up other leases' slashes for nine seconds](censor-suspected-late.md)
- [Two keys that moved together and went back together lost acknowledged writes](two-keys-go-back.md)
- [A backup from the time of one member became a network of its own](old-roster.md)
- [A node that missed a removal and the removed key acknowledge a payment that is then lost](removal-reported-early.md)
- [One message from a removed key or a newcomer crashes the members for good](last-term.md)
- [After two changes of members in a row, the members cannot be listed](stale-consent.md)
- [A refused abandon drops the batch once it exists](refused-abandon.md)
- [An old disk admits a newcomer whose change was cancelled](cancelled-newcomer.md)
- [After a reboot, one peer could overwrite committed entries](commit-point.md)
- [A failed write destroyed a good proof or configuration file](files-overwritten-in-place.md)
- [`docker compose down` and `up` lost the keys, and could found several networks](compose-down.md)
- [A restore from one backup waited for ever, and nothing said why](restore-from-one-backup.md)
- [A restarted node logged "dropped a corrupt blob" on a sound disk](corrupt-blob-on-a-sound-disk.md)
- [After old backups were restored, no later change of members renewed the anchors](anchor-of-a-lost-change.md)
- [Keys that came and went while a member was away can mislead it, though their removal was reported complete](era-between-anchors.md)
- [A node that missed a removal goes on hearing the removed key after it is back in touch](thief-outlasts-the-cut.md)
- [On a full disk, a new member said that it had history which was only in its memory](ready-with-history-in-memory.md)
- [Removed keys capture a node as it starts, though all its members are up](stranger-heard-first.md)
- [Old members whose anchors are restored too can serve without a change that they have forgotten](restored-anchors-fork.md)

## Wrong answers

- [Stake that left in parts was locked again, or staked again](leaving-in-parts.md)
- [`rollup deploy --from N` pins an orphan if the rollup rewinds meanwhile](deploy-during-a-rewind.md)
- [A provider's error with no envelope shows the URL's key](key-in-a-bare-error.md)
- [Thieves who lead the honest member ahead raise no alarm of a false sheet](theft-behind-a-member-led-ahead.md)
- [`worker revoke` ended with 0, and the worker stayed in service](revocation-that-does-nothing.md)
- [`coppice-evm settle` succeeds for a batch that was never settled](evm-settle-of-an-orphan.md)
- [One crash of its backend ends the stream of `rollup serve`, as if for good](serve-quits-on-a-backend-crash.md)
- [A backend that is broken for 30 s has a sound batch shown as failing](broken-backend-blames-the-program.md)
- [`rollup check` counts the balance at a price that has since risen](check-ignores-the-price.md)
- [One lying coordinator could mislead the command line in four ways](one-liar-and-the-command-line.md)
- [An amendment's notice runs out while full disks refuse every unbonding](notice-runs-on-full-disks.md)
- [A batch was accepted whose root's proof could not be delivered](root-too-long-to-deliver.md)
- [After an outage, late batches became final by the old time, and were on time for good](final-by-the-old-time.md)
- [The watcher raised no alarm if the thieves switched their nodes off, or Ethereum did not finalize](watcher-misses-a-theft.md)
- [One member's faults made the watcher tell the guardian to end an honest network](watcher-denies-a-true-sheet.md)
- [A coordinator published its Ethereum node's error messages](provider-s-words-in-public.md)
- [Anybody on the machine could read the key in the Ethereum URL](ethereum-url-readable.md)
- [A repeated claim ended before finality](repeated-claim-not-final.md)
- [`rollup deploy` lost the contract that it had paid for](deployed-contract-lost.md)
- [Two equal deposits at once were both called made](twin-deposits.md)
- [A token that bars the dead address made a working relay say that it fails](barred-dead-address.md)
- [After a rollback the settler reported success, and then stuck](settler-after-a-rollback.md)
- [`rollup deploy --from N` pinned an orphaned state](contract-pins-an-orphan.md)
- [A repeat with `--nonce` called an order refused that had applied](repeat-works-out-another-amount.md)
- [A repeated `rollup set-terms` was refused, though it had applied](repeated-terms-called-refused.md)
- [`batch list` showed a batch twice, once as orphaned](batch-listed-twice.md)
- [Two coordinators of five could take a deposit](deposit-on-a-minoritys-word.md)
- [A stopped node's backup claimed every acknowledged write](backup-and-a-clock-set-back.md)
- [Restores of one machine after another revived a revoked worker](restores-revive-a-worker.md)
- [The list of batches at risk showed an overdue batch as not late](at-risk-but-on-time.md)
- [A page of batches showed a final batch above an open one](final-above-open-in-a-page.md)
- [A sound batch was shown as failing, since most machines were too small for it](small-machines-outvote-large-ones.md)
- [The repeat of an abandoned batch is prepared for today's proof system](repeat-under-another-system.md)
- [New terms started later than the next batch](terms-started-late.md)
- [Five answers went by a rule, a window or a time of the wrong moment](values-of-the-wrong-moment.md)
- [A barred prover was told that it was in line](barred-prover-in-line.md)
- [A stopped daemon said that no lease was open while a bond waited](stop-with-a-waiting-bond.md)
- [The EVM batcher trusted a file's name, and the network's choice of program](batcher-trusted-names.md)
- [`set-terms --cancel-later` succeeded, and cancelled nothing](cancellation-put-off-too-far.md)
- [A batch behind a failing one had an estimate, and no warning](estimate-behind-a-failing-batch.md)
- [A daemon's limit on memory outlived a change of terms](memory-limit-outlives-terms.md)
- [A node that had missed a switch called its log a fork](missed-switch-called-a-fork.md)
- [A batch was shown as on time after its deadline, and its mark came seconds late](on-time-past-the-deadline.md)
- [A quote passed a batch that was then refused with `start_needed`](quote-and-submission-differ.md)
- [A read passed on the word of a key that led another log](read-by-another-log.md)
- [A copy of a refused upload can apply later](refused-upload-applies-later.md)
- [A rewind that was abandoned before the upgrade is not guarded after it (open)](rewind-abandoned-before-the-switch.md)
- [A late cancel succeeded, and a repeated amendment was refused](statuses-of-late-consents.md)
- [A stranger's give-back was called applied](stranger-gets-a-receipt.md)
- [`rollup check` passed a late batch that it could not read](unread-late-batch-passed-the-check.md)
- [A killed `coordinator upgrade` left a child that could still consent](upgrade-child-outlives-its-command.md)
- [`rollup check` passed a rollup that could not pay, while the history store was out](unknown-health-passed-the-check.md)
- [The list of batches at risk left out one that waited for another proof system](at-risk-by-system.md)
- [A suspension was refused during a pending resumption, which then applied](suspend-during-a-resume.md)
- [Three clients took no account of amendments](clients-that-missed-an-amendment.md)
- [A cancel cancelled nothing, and a finished command cancelled another change](consents-not-taken-back.md)
- [Stake moved twice, and settings that had been made were refused](every-kind-of-order.md)
- [The explorer counted batches twice, and missed far rewinds](explorer-miscounts.md)
- [The explorer and curl could not tell a restored node's answers](json-without-an-era.md)
- [A repeat by a rollup's ninth former operator was refused](ninth-former-operator.md)
- [Provers of another proof system kept `CoppiceNoProvers` silent](other-provers-hide-the-alert.md)
- [Estimates ignored the batches of a rollup's former proof system](quote-ignores-former-system.md)
- [After an undone rewind, a raw client's batch was proved on the dead fork](raw-client-on-the-dead-fork.md)
- [The repeat of a consent that had applied was refused](repeated-consent-refused.md)
- [A resumed audit did not say what it had not checked](resumed-audit-said-too-little.md)
- [`CoppiceProverLosing` missed a slash from while the daemon was down](slash-while-down-raises-no-alert.md)
- [Other accounts broke the clients of release 0.1.0](strangers-break-old-clients.md)
- [A daemon staked on a network that it had guessed, or found none after an upgrade](daemon-guesses-its-network.md)
- [A farm's stopped machine counted on panels either not at all, or for ever](farms-on-panels.md)
- [A repeat of a request that had applied got `not_authorized`](repeat-refused-for-its-key.md)
- [A batch passed `--dry-run`, and was then refused](dry-run-and-submission-differ.md)
- [An abandoned batch was not told as abandoned](abandoned-batch-not-told.md)
- [After `Operator::set_terms`, a good proof was called `bad_proof`](good-proof-called-bad.md)
- [One machine's clock, or its pause, was taken for a batch's time](own-clock-dates-a-batch.md)
- [A refused give-back was later called applied](give-back-called-applied.md)
- [A slash was in the ledger, and in no page of `ListSlashes`](slash-missing-from-list.md)
- [Quotes counted machines that would never take the batch](quotes-count-unwilling-machines.md)
- [A suspension forgot objections](suspension-forgets-objections.md)
- [The SDK said `Ok` for an order that it never made](old-answer-to-a-new-order.md)
- [A batch was "refused", and then admitted and paid for](refusals-that-no-longer-last.md)
- [Two `rollup set-terms` both succeeded, and one was undone](terms-lost-update.md)
- [The repeat of an accepted batch was refused as too large](repeat-after-limit-cut.md)
- [A suspended or failing batch was not listed as at risk](held-up-batch-not-at-risk.md)
- [A batch of a suspended proof system could become final](suspended-batch-became-final.md)
- [An audit passed just after a full audit had failed](audit-passed-after-a-failure.md)
- [`WatchTree` failed when an offer ended without a record](tree-stream-lost-an-offer.md)
- [Equal transfers all print "Paid", and only some are paid](equal-transfers.md)
- ["Refused; nothing changed", and then it applies](refused-then-applied.md)
- [A request that was sent once was refused, and applied](refused-by-its-gateway.md)
- [Following the advice after status 5 pays twice](wrong-nonce-advice.md)
- [An order applies twice if a clone of the signer goes between](clone-forgets-order.md)
- [A transfer that has paid exits with 5, and gives no nonce](paid-but-status-5.md)
- [A command exits with 0 when its reader has gone](closed-pipe.md)
- [One coordinator makes the command line report what never happened](one-coordinator-answers.md)
- [After a pause, an overdue batch was reported on time](late-after-a-pause.md)
- [After all nodes restarted, rewards were dated from before the outage](stale-time-after-a-restart.md)
- [A sound job was shown as failing, so its operator abandoned it](sound-job-shown-as-failing.md)
- [A few stallers kept an unprovable job from ever being reported](unprovable-job-never-reported.md)
- [A job that every daemon passed on was never proved, and never reported](job-that-all-pass-on.md)
- [A rollup's user could set the operator's fee](user-sets-the-fee.md)
- [One answer makes the ledger's stream skip entries for good](ledger-stream-gap.md)
- [One coordinator's false ledger passes the audit](false-ledger-audit.md)
- [A repairing node took history, a final proof or a snapshot on one peer's word](one-peers-word.md)
- [The explorer said "On time" while a batch was expected late](batch-at-risk-in-a-long-backlog.md)
- [A node that was cut off still gave a job's inputs](inputs-from-a-cut-off-node.md)
- [A replica that had diverged went on answering for some seconds](diverged-replica-serves.md)
- [After the clocks were a year ahead, the ledger's dates stood still for a year](ledger-dates-stand-still.md)
- [Stake that was unbonded just after an outage could leave early](early-unbonding.md)
- [One coordinator made a daemon stake more than its target](false-stake.md)
- [A founder alone makes a client believe in a payment that never was](former-majority.md)
- [One coordinator makes `batch watch` say that a sound batch is failing](false-failing.md)
- [`stake unbond` leaves most of the stake in place](all-of-the-stake.md)
- [A job whose bond no prover would risk waited, and nobody was told why](bond-above-every-limit.md)
- [A newcomer that is still learning passes for a voter](learner-s-false-anchor.md)
- [A command pays, and then fails because it cannot write](paid-but-cannot-print.md)
- [Clocks that were behind could move the time on, at its very end](end-of-time.md)
- [A leader with damaged memory taught it to a member that had been away, and then answered wrongly for good](damage-spread-by-a-snapshot.md)
- [Abandoning a batch that rewound undid the rewind in silence](abandon-undoes-rewind.md)
- [A prover's welcome, and the receipt for a repeat, could come from damaged memory](welcome-from-damaged-memory.md)
- [Blank lines were proved as transactions, and a huge file was read whole](blank-lines-proved.md)
- [The alert for late batches was silent after a long outage](late-alert-after-outage.md)
- [A withdrawal and an idle farm were given false reasons](false-reasons.md)
- [A name was dialled as if it had one address](silent-first-address.md)
- [One outrun call took a prover from its worker](lost-hedge-leaves-the-worker.md)
- [A command could crash as it exited](crash-at-exit.md)
- [A batch that raced a change of terms was never accepted](opinion-outlived-its-terms.md)
- [A restored node passed its gate with an old log](restored-node-passes-its-gate.md)
- [Behind a proxy, the errors did not say what to do](behind-a-proxy.md)
- [A call that the network lacked was retried, and reported as unreachable](unimplemented-call-retried.md)
- [The right password did not open some keystores of ethers and geth](foreign-keystores.md)

## Crashes, hangs, and resources that anybody could use up

- [Widening a job that had left its queue would stop every coordinator](widening-underflows.md)
- [Stray errors kept deposits from being credited](stray-errors-stop-deposits.md)
- [With every history store out, a number that is used again needs its epoch](store-outage-stops-a-replacement.md)
- [A command whose sends are all refused as underpriced waits for ever](underpriced-for-ever.md)
- [`bridge relay` ended if its Ethereum node was down as it started](relay-starts-before-its-node.md)
- [After a crash, `rollup serve` hid a batch that lacked its witnesses](lost-witnesses-unnoticed.md)
- [A backend whose executions hang is never restarted](stuck-execution-never-mended.md)
- [A cancelled execution ended the job's next turn, and the daemon panicked](turn-outlived-its-successor.md)
- [A backend that hangs in two proofs gets its honest daemon slashed twice](two-hung-jobs.md)
- [Batches that were sent behind a conflicting one are accepted](batches-pass-a-failed-one.md)
- [After a stalled disk and a power cut, every node takes its files for copies](stall-then-power-cut.md)
- [A running daemon stakes again the second part that its owner unbonds](second-part-is-staked-again.md)
- [On full disks every node stops, with open batches and ballast left](full-disks-stop-history.md)
- [`resume` and `worker revoke` fail on a full disk on which the node would serve](resume-on-a-full-disk.md)
- [After a rollback that root ran, the node could not read its history](rollback-by-root.md)
- [A rollback to one backup of the previous release never started](rollback-to-the-previous-release.md)
- [One give-back stopped every coordinator, and again at every start](give-back-stops-every-node.md)
- [Inputs that nobody took filled a coordinator's memory](unread-pushes-fill-memory.md)
- [A deployment was sent with less gas than its estimate](gas-below-the-estimate.md)
- [No claim succeeded under a rate limit](claim-under-a-rate-limit.md)
- [The settler and the relay stopped when Ethereum finalized nothing](lost-finality-stops-sending.md)
- [The settler needed the word "revert" from its node](one-word-for-reverts.md)
- [A worker dials itself while a blob is lost](worker-dials-itself.md)
- [A sole coordinator turned readers away during a short stall](sole-coordinator-gives-up.md)
- [Repair waited 30 s for a lost piece, after its path had healed](lost-piece-outlasts-the-heal.md)
- [A container's first process lost a SIGTERM, and left zombies](first-process.md)
- [A card with its two ports swapped stopped a node, or the network](swapped-ports.md)
- [A worker whose name has a space did not follow its coordinator's move](worker-name-with-a-space.md)
- [A worker over its quota kept restarting, and kept getting blobs](worker-over-its-quota.md)
- [A machine with the founders' anchor waits for an overruled change](founders-anchor-heeds-an-overruled-change.md)
- [Overruling a lost upgrade stops the newcomer, or every node](overruling-on-the-earlier-release.md)
- [A rollback without `--to` keeps the lost change](rollback-keeps-the-lost-change.md)
- [`status --wait` fails after a restore that lost a move](wait-after-a-lost-move.md)
- [An honest prover's status needed the history store](slash-list-needed-the-store.md)
- [A PEM file with a byte order mark was refused](pem-with-a-byte-order-mark.md)
- [After a restore, anchors did not follow a change, and nothing said so](anchor-left-behind-in-silence.md)
- [`prover init --config p.toml` failed](bare-config-name.md)
- [A daemon exited during the notice period of its backend](daemon-and-a-pending-system.md)
- [SIGHUP ended a node or a daemon that was starting](early-hangup.md)
- [One death froze the members for good](growth-waits-for-a-dead-member.md)
- [A sole coordinator that moved straight after its consent stranded its clients](quick-move-strands-clients.md)
- [A leaver that stalled for three seconds barred growth to five](stalled-leaver-bars-growth.md)
- [The wait for revocations shut out good workers, and let in a revoked one](wait-for-revocations.md)
- [A worker never found its moved coordinator](moved-coordinator-strands-worker.md)
- [Crashes that had nothing to do with its jobs barred a sound daemon](crashes-bar-a-sound-daemon.md)
- [A daemon whose URL was silent at its start idled](silent-url-idles-the-daemon.md)
- [A cut of 0.75 s paused writes for 3 s](append-lost-in-a-short-cut.md)
- [The EVM batcher stopped after an abandon, and at blocks that overfilled a leaf](batcher-stops.md)
- [An account that kept giving orders could not submit a batch](busy-account-stalls-its-batch.md)
- [The runbook's restore with kept anchors never ended](kept-anchors-restore-never-ends.md)
- [One node from an era that was rolled back kept clients waiting](node-from-a-lost-era.md)
- [A note of the members held up a whole client for 5 s](note-holds-the-client.md)
- [One signal to a zkVM's runner failed a sound leaf](one-death-of-a-runner.md)
- [One bucket counted as a copy for each member that used it](shared-bucket.md)
- [A node repaired a witness that nothing needed, for a minute](witness-held-after-acceptance.md)
- [One dead sector, or one flipped bit, stopped a node until a person acted](one-sector-stops-a-node.md)
- [Nodes on one tight file system accepted batches for which they held no space](promised-space-not-held.md)
- [After a rollback to 0.1, a consent failed falsely, and a wiped node exited](rollback-to-the-first-release.md)
- [A rollup's health could not be read while the history store was out](rollup-check-needed-the-store.md)
- [Claims that were given back at once grew history without end](wasted-claims-fill-disks.md)
- [A small network that restarted during a change waited for its operator](no-seal-after-a-change.md)
- [A node on a thin line never caught up](catching-up-on-a-thin-line.md)
- [A consent to move a majority cut the clients off](clients-leave-a-mover-early.md)
- [An account's large batches kept one another out](gateways-at-one-limit.md)
- [Sound batches failed as too large for the log](group-too-long-for-the-log.md)
- [A revoked worker was still served, and a restore revived it](revoked-worker-still-served.md)
- [A node on a thin line never finished its repair](repair-on-a-thin-line.md)
- [Sound nodes said that they were repairing](sound-nodes-repairing.md)
- [Restarts of workers filled every coordinator's own disk](absent-worker-fills-the-disk.md)
- [A stalled cache disk kept a daemon from proving](stalled-cache-idles-daemon.md)
- [A daemon that was upgraded before its network got none of the new jobs](capabilities-lost-in-upgrade.md)
- [One crash barred a machine from a sound batch for good](objection-bars-for-good.md)
- [A network that had lost a proof could not reach the release that mends it](stuck-change-bars-upgrade.md)
- [One amendment made every coordinator panic, for good](price-cut-with-resume.md)
- [One prover's `--refuse` stopped every offer](rejected-offer-stops-all.md)
- [With workers, accepted batches filled every coordinator's disk](workers-space-for-short-proofs.md)
- [A consent to move the leader stopped the network, and old logs never found a member that had moved](moved-member.md)
- [On slow disks a lost leader was not replaced](elections-on-slow-disks.md)
- [A large snapshot never crossed a slow link](snapshot-on-a-slow-link.md)
- [A node that was catching up stopped, as if its key had run elsewhere](eras-change-back.md)
- [A wiped node with a history store fell back to 0.1.1, which exited](later-settings-stop-fallback.md)
- [One lost proof ended all changes of members, and a sole copy was never copied](lost-proof-froze-the-members.md)
- [Nodes that had each lost a group waited for one another](lost-groups-wait-for-each-other.md)
- [A worker whose reads hung stayed a holder, and a hung disk held repair up](hung-worker-disk.md)
- [An upload that had met a full worker was sent there for ever](full-worker-keeps-upload.md)
- [A proof of over 64 MiB could not leave its worker](proof-longer-than-a-message.md)
- [One unreadable catalog disabled the whole store](unreadable-catalog-as-outage.md)
- [While the store was out, a submission and two recent reads failed](recent-work-needed-the-store.md)
- [An audit could not finish when the store took 50 ms a request](audit-on-a-distant-store.md)
- [A removed key can name a stranger to a node that is cut off, and the stranger can then stop the network](keys-named-by-a-removed-key.md)
- [Free announcements stalled every replica](announcements-woke-every-panel.md)
- [A backend that was out for a moment idled its daemon for good](backend-flicker.md)
- [One job with a bad proof took its provers out of service for good](bad-proof-became-the-test.md)
- [A burst of forgeries took the space that open batches need](burst-of-forgeries.md)
- [After a power cut, sound members waited for a node that had been removed](cold-start-waits-for-leaver.md)
- [After a power cut, sound members waited for a dead newcomer](cold-start-waits-for-newcomer.md)
- [Offers that lapsed earned a connection gigabytes of free traffic](credit-for-lapsed-offers.md)
- [Small forgeries filled every disk, and single reads took gigabytes](crowded-log-entry.md)
- [A leader that cannot be dialled is never replaced](deaf-leader.md)
- [One lost heartbeat could cost an election](lost-heartbeat.md)
- [One coordinator could stop all the others by saying that their keys had run elsewhere](false-incarnation.md)
- [A daemon that was leaving made its successor exit too](farewell-evicts-successor.md)
- [Machine names stayed in every node's memory for good, for nothing](free-machine-names.md)
- [A full node could not delete what nobody needed, and never recovered](full-node-stays-full.md)
- [A flood from my own address keeps me from connecting](handshake-line.md)
- [Offers that lapse filled every disk, for nothing](lapses-fill-disks.md)
- [A large final proof or slash report could never be fetched on a slow line](large-final-proof.md)
- [A stranger's call for an empty page of rollups held the market for all of them](last-page-of-rollups.md)
- [Refused proofs took the disk space that open batches had reserved](late-proofs-fill-disks.md)
- [A lone broken prover seemed to give one job back for ever](lone-broken-prover.md)
- [One coordinator idled a daemon for good, by making losses up](made-up-losses.md)
- [One coordinator could fill the memory of all the others](member-fills-memory.md)
- [Whoever could crash a backend failed other provers' checks](new-accounts-restart-checkers.md)
- [A stolen key could not be revoked while the disks were full](no-revocation-on-full-disks.md)
- [One coordinator that refused twice stopped a daemon](one-refusal-stops-daemon.md)
- [A leader that reaches only one follower delays the election by seconds](partly-cut-leader.md)
- [A stranger's handshakes on the peer port slow the whole network](peer-handshakes.md)
- [A read of something that no node has took 39 s to fail](read-of-what-nobody-has.md)
- [One coordinator that refused an announcement stopped a daemon](refused-announcement.md)
- [With a large `max_slots`, two announcements crashed every node](rules-that-overflow.md)
- [A rebooted node never rejoined beside one dead member and one very slow one](slow-barrier.md)
- [A checker that was slow to die froze its coordinator](slow-death.md)
- [A slow disk can cost a leader its place](slow-directory-sync.md)
- [With `old_disks`, a rebooted node stayed behind its gate for good](stale-partial-survey.md)
- [One coordinator made a daemon of two slots run 515 threads](swamped-daemon.md)
- [A thief's machines kept the owner out after its hot key was revoked](thief-keeps-machines.md)
- [A thief's connections kept a staked client's rates after its key was revoked](thief-keeps-rates.md)
- [A node stopped because its key had "been started elsewhere", though it had not](unfinished-incarnation.md)
- [The SDK fails on a value from a later version](unknown-values.md)
- [A backend's batch reserved 2 GiB for 4,990, and its forgery kept 4 MiB for 200](unpriced-backend-space.md)
- [A stranger with no key made a node hold gigabytes](unread-answers.md)
- [A stolen keystore's password was cheap to guess](weak-keystores.md)
- [A sound majority has no leader for a minute after it has replaced a censor](barred-censor-blocks-elections.md)
- [A node with a damaged genesis file blamed its data directory](damaged-genesis-file.md)
- [Others' unpaid batches kept my rollup's first batch out](first-batch-kept-out.md)
- [One coordinator could keep a daemon idle for good](hidden-offers.md)
- [A flood of requests for the metrics could hold up the market](metrics-flood.md)
- [With `old_disks`, a majority that has a newcomer in it never starts again](newcomer-s-fence-refused.md)
- [A member that missed an addition does not find the newcomers](newcomers-not-found.md)
- [Another program filled the disks, and the nodes stopped](others-fill-disks.md)
- [A node stopped for good when its directory's note was cut short](owner-note-cut-short.md)
- [A node said that it was ready while every call to it hung](ready-while-in-doubt.md)
- [A rule of the market could change without its version, and an upgrade then stopped replicas](rules-change-unnoticed.md)
- [Fetching a final proof never ends](split-final-proof.md)
- [After a steep fall in capacity, queues are long for more than 90 seconds](steep-fall.md)
- [A node or a daemon crashed when its log could not be written](unwritable-log.md)
- [One bad batch kept provers in their self-tests](self-test-loop.md)
- [Output that nobody read froze its writer](unread-log.md)
- [Provers took every connection](provers-fill-the-door.md)
- [systemd stopped a unit for its backend's memory, and did not wait for the disk](systemd-units.md)
- [A backend that was starting outlived a clean stop](backend-outlives-its-host.md)
- [A daemon that had to leave lost bonds that it could have saved](leaving-daemon-keeps-its-leases.md)
- [A node crashed if its anchor was renewed while it asked who the members are](anchor-renewed-during-a-survey.md)
- [A newcomer became a member before it could answer clients](promoted-in-doubt.md)
- [A network can hang if every machine reboots just as a newcomer gets its vote](growing-from-one-hangs.md)
- [After reboots beside a dead member, a change of members takes half a minute](change-waits-twice.md)
- [After a power cut during a change, the members wait for an entry that only a learner holds](floor-that-nobody-reaches.md)
- [Just after a change of members, a majority of the new ones cannot start without the old](new-members-wait-for-the-old.md)
- [A node says that it is ready while every call to it fails after 10 s](ready-though-unconfirmed.md)
- [A restarted daemon never found a network whose members had all been replaced](restart-after-all-members-left.md)
- [After an outage a client waits 20 s for two dead coordinators](slow-client-after-an-outage.md)
- [A batch never got through a slow line](slow-upload.md)
- [One member's malformed answer crashes a node that is leaving](standing-without-an-era.md)
- [A member that missed a replacement keeps the newcomer out, and nobody serves](voter-not-admitted.md)
- [Input that crashed a backend held up another rollup's batches](batch-held-for-another-rollup.md)
- [A node stopped for good when its history met a disk that was full for a moment](full-disk-taken-for-broken.md)
- [Introductions keep the members from connecting to a node that is not ready](introductions-hold-the-door.md)
- [After a restore of every disk and anchor, a newcomer of a lost change stops the founders](newcomer-of-a-lost-change.md)
- [Beside a dead member, a coordinator that was removed is slow to exit](ten-seconds-become-fifteen.md)
- [A rollup could register a starting state from which it can never submit](bad-start-state.md)
- [A lying leader can make a follower skip entries](leader-with-two-logs.md)
- [A long download from the only coordinator in reach never ended](lone-download.md)
- [A request with a head of 40 kB was taken, where the bound is 32 KiB](long-request-head.md)
- [A page of another site could not resume a stream of events](preflight-refused.md)
- [A restart of a large market at rest could take minutes](slow-restart-at-rest.md)
- [A node that is cut off while it catches up follows a key that is removed meanwhile](thief-leads-a-node-that-catches-up.md)

## Slashes

- [A daemon claimed a long job while it owed a short one](long-job-takes-the-debt-s-slot.md)
- [A drained daemon went back to work](drained-daemon-works-on.md)
- [A daemon that started before its GPU stayed down](daemon-starts-before-its-gpu.md)
- [A self-test repeats a long leaf while a short lease runs out](self-test-outlasts-the-lease.md)
- [A daemon cancels a slow job twice, and is slashed, though it had twice the time that it needed](slow-job-is-cut-until-slashed.md)
- [One rollup's program runs out of memory, and a daemon is slashed for another's span](hungry-program-starves-a-span.md)
- [An outage that passed a batch's deadline took all the time to make good](outage-took-the-time-to-make-good.md)
- [A rollback to a backup from a change of members slashed leases that had been won](rollback-in-a-rotation-slashed.md)
- [An honest daemon made a span good with another span's proof](two-spans-with-one-top.md)
- [A stalled span can be made good with one merge](span-made-good-by-one-merge.md)
- [A give-back that all had in the free time was slashed](give-back-overtakes-its-receipts.md)
- [A daemon claimed more jobs than it could run](more-slots-than-threads.md)
- [A daemon's stop left leases that it could have given back](stop-leaves-leases.md)
- [A daemon that is cut off from every worker can lose a short lease](calls-outlive-their-road.md)
- [A daemon on a thin uplink was slashed by its own copies](proof-on-a-thin-uplink.md)
- [A backend's crash went unnoticed while its helper lived](crash-hidden-by-a-helper.md)
- [Two daemons of one host swapped their names at a restart](daemons-swap-names.md)
- [A forger whose delivery was its claim escaped by ending its offer](forger-ends-its-offer.md)
- [A lease in hand waited for a self-test](lease-waits-for-a-self-test.md)
- [A restore that lost a change of members slashed honest provers](slashed-after-a-lost-change.md)
- [A change of members stranded clients, and honest daemons were slashed](clients-stranded-by-a-change-of-members.md)
- [After a restore, a daemon ignored the leases that it had won, and was slashed](won-leases-ignored-after-a-restore.md)
- [A claim around the due time had no time for a free give-back](claim-after-due.md)
- [A forger escaped by changing its keys twice](forger-changes-keys-twice.md)
- [A forger escaped by giving its job back through a lying gateway](give-back-through-a-lying-gateway.md)
- [Honest provers were slashed before anybody reported the jam](jam-noticed-too-late.md)
- [A last call was made only once, and its check counted time that a holder never had](last-call-made-once.md)
- [Two last-moment proofs were neither paid nor slashed](last-moment-proofs.md)
- [Without races, a program's lease was cut to save the deadline](lease-cut-for-the-deadline.md)
- [A moment of missing inputs excused a staller's whole lease](moment-excuses-whole-lease.md)
- [A daemon on a new disk had no time to fetch its rollup's program](no-time-for-the-program.md)
- [A waiting bond could not leave before an amendment](notice-ignores-waiting-bond.md)
- [An operator's program could have honest provers slashed](program-fails-after-due.md)
- [A restarted daemon forgot which kinds of job it fails](restart-forgets-failures.md)
- [A daemon that was stopped just after a restart left its lease](stop-before-the-welcome.md)
- [A restarted daemon took a live clone's name, and its own lease expired](restart-takes-a-clones-name.md)
- [A machine that failed every merge went on claiming merges](one-kind-of-job-always-fails.md)
- [A give-back at once after a late claim was slashed](give-back-after-late-claim.md)
- [A generous budget had an honest prover slashed on another rollup](generous-budget-shortens-leases.md)
- [A forger escaped by giving its job back during the check](give-back-overtakes-forgery.md)
- [Honest provers were slashed for proofs that coordinators had no room for](slashed-for-lack-of-room.md)
- [Honest provers were slashed when every read of their batch hung](hung-batch-slash.md)
- [Honest provers were slashed when no coordinator could read their batch](unreadable-batch-slash.md)
- [A daemon with one URL could not restart while that coordinator was down](founders-never-noted.md)
- [One prover could put off everybody's slashes](slashes-put-off.md)
- [A leader that kept a proof out of the log had its prover slashed](censored-proof-slashed.md)
- [A leader that censors one account goes on leading](censoring-leader.md)
- [An operator that paid nothing had an honest prover slashed](batches-crowd-out-proofs.md)
- [Two paused coordinators of five got an honest daemon slashed](two-paused-coordinators.md)
- [Wrong estimates of a job got honest provers slashed](wrong-estimates-slashed-the-honest.md)
- [A daemon that was restarted at once lost leases that it had time for](restarted-daemon-slashed.md)
- [One coordinator hid a lease from a restarted daemon, which was slashed](hidden-lease.md)
- [A large leaf got a daemon on a steady line slashed](large-leaf.md)
- [A job whose proof was too large slashed every daemon that tried it](oversized-proof.md)
- [A daemon lost twice its `max_at_risk`](over-the-limit.md)
- [After a false "won", a daemon took no notice of the slash that followed](false-win-hid-a-slash.md)
- [Some leases had too little time for the network](leases-too-short-for-the-network.md)
- [One coordinator's word had a late proof paid](late-proof-paid.md)
- [Provers could earn minutes of grace for late proofs by claiming slowly](grace-from-slow-claims.md)
- [A jam on the coordinators' links slowed no offers, and earned provers no grace](jammed-links.md)
- [A bond stays locked for minutes if its proof came in time and was then lost](bond-waits-for-a-lost-proof.md)
- [A coordinator could keep a daemon's report of a pass, and have it slashed with that later](pass-held-back.md)
- [With a very short `slash_delay`, a staller was excused and not slashed](staller-excused-early.md)
- [A leader that refused the checks on it could keep long records out of the log](censor-of-long-records.md)
- [A give-back that a leader kept out of the log cost the bond](censored-give-back.md)
- [One coordinator could cost a daemon its bond by dragging a download out](dragged-download.md)
- [One coordinator could have a daemon on a slow line slashed, by making a large job look small](false-input-size.md)
- [A node that started on an empty disk does not help to replace its first leader](first-leader-unwatched.md)
- [While disks were short, a forgery cost only its bond](forgery-on-short-disks.md)
- [A prover whose proof crashed the checkers avoided its strike by giving the job back](give-back-avoids-the-strike.md)
- [A coordinator that hid a daemon's slashes let it pass `max_at_risk`](hidden-slashes.md)
- [A daemon on a slow line claimed a leaf that nearly fitted in its lease, and was slashed](hopeful-forecast.md)
- [One coordinator could have an honest daemon slashed, by keeping its claim](kept-claim.md)
- [A daemon that runs out of time during an election is slashed, though nobody else is quick](last-report-too-late.md)
- [A staller could keep a free give-back in reserve](parked-give-back.md)
- [Coordinators that restarted forgot a proof, and its prover was slashed](restart-forgets-a-proof.md)
- [A prover that revoked its hot key just after delivering kept its bond, and it stayed locked](revoked-delivery-keeps-its-bond.md)
- [Under very short rules, stallers were excused before the coordinators could report](short-rules-excuse-stallers.md)
- [A proof that a majority had was slashed, on the word of a coordinator that had lost its disk](slash-on-a-forgetful-word.md)
- [One lease's slash waited while another's proof was being checked](slash-waits-for-another-check.md)
- [While a coordinator is down, a prover can withhold a valid proof and keep its bond (a limit)](withheld-proof-in-doubt.md)
- [A restarted daemon could give back a job that it had already proved, and lose the bond](give-back-voids-a-proof.md)
- [While disks were short, a power cut made the coordinators forget a proof that they were checking](no-memo-on-short-disks.md)
- [Revoking a hot key just after it had delivered a valid proof cost the bond](revocation-voids-a-proof.md)
- [A forger whose delivery was its claim escaped by revoking its hot key](revoked-forger-without-a-claim.md)
- [A change of members had a punctual proof slashed](change-of-members-slashes-a-proof.md)
- [A daemon that was restarted during an outage gave up, and lost its bond](daemon-starts-in-an-outage.md)
- [After a slow start, a staller was slashed minutes late](first-leases-lasted-minutes.md)
- [After a restart, junk from a revoked key saved a staller's bond](forgery-unchecked-after-a-restart.md)
- [After restarts of most coordinators, a late proof at a lagging one saved its bond](late-proof-excused-after-restarts.md)
- [A proof was slashed if its first holder lost its disk before the second got it](first-holder-loses-its-disk.md)
- [A daemon that was restarted under a lease could not fetch its inputs again in time](restart-loses-inputs.md)
- [A coordinator whose machine was suspended could call a punctual proof late](suspended-machine-dates-a-proof-late.md)
- [One coordinator that lied could save a staller's bond, when another rebooted or the members changed](false-answer-to-an-inquiry.md)
- [A daemon whose proof came too late was slashed, where a report would have been free](no-report-after-a-late-proof.md)
- [A proof that was sent in a short outage went unpaid, though the coordinators were back in time](proof-waits-for-a-silent-member.md)
- [A censoring leader has a daemon slashed whose last report came just after the expiry](report-in-the-grace-censored.md)
- [A daemon that was restarted on a new or read-only disk lost its bond](restart-on-a-new-disk.md)
- [A retry with no end, restarts with no bound, and two give-ups that came too soon](unbounded-tries-and-restarts.md)

## Late batches

- [A block's bytes waited behind every other rollup's proofs](tight-bytes-wait-behind-proofs.md)
- [A rollup's batches were accepted one after another](batches-one-after-another.md)
- [A backlog broke rows up, and that kept the backlog](backlog-breaks-rows.md)
- [A batch that was abandoned at once kept an eighth of the fleet idle](unproved-batch-kept-servers-idle.md)
- [Beside a backlog, a block fell into dozens of leases](blocks-fell-apart-in-a-backlog.md)
- [A flood that filled the checkers made other rollups late](flood-on-the-checkers.md)
- [On a slow log, one clock that was ahead nearly stopped the lease clock](wrong-clock-stops-the-lease-clock.md)
- [A fleet that is full of two proof systems' work keeps the least price](two-systems-hide-the-load.md)
- [One rollup's proved backlog held up every other rollup's finality](backlog-holds-up-custody.md)
- [A newcomer can wait for its first job without a bound](newcomer-waits-for-a-trial.md)
- [A rollback forgot objections](rollback-forgets-objections.md)
- [A rollup counted on the provers that object to it](objectors-within-reach.md)
- [Stalls on a program's jobs used up a fast fleet](stalls-on-programs-use-up-slots.md)
- [A flood in one proof system made another's rollup late](flood-in-another-system.md)
- [A rollup that had changed its terms took its neighbours' checks](costly-after-a-change-of-terms.md)
- [A daemon that stopped cleanly let its offers lapse](clean-stop-lapses-offers.md)
- [A batch in the custody of the new members waited for their next verdicts](custody-after-a-change-of-members.md)
- [A frozen member delayed a gateway's first long proof by half a second](first-long-proof-waited.md)
- [Overtime was too scarce for a hard job, and too plentiful for an endless one](overtime-by-share.md)
- [A rollup's share and room were machines that refuse it](shares-of-unwilling-machines.md)
- [A batch waited for fast machines that refuse it](waits-for-machines-that-refuse.md)
- [One prover that refuses a rollup hung its panels](refusal-hangs-panel.md)
- [A flood of costly checks made another rollup late](costly-neighbour.md)
- [A job that takes far longer than declared is shown as failing, though it is sound](slow-fleet-fails-sound-batches.md)
- [A fast minority that held its proofs back made most batches late](sandbaggers-taught-longer-leases.md)
- [One minimum stake kept every job from an idle fleet](fast-record-outweighed-misses.md)
- [An outage, or another rollup's endless job, sent idle daemons to rest for minutes](idle-daemons-rest.md)
- [Long jobs took the slots that a short window needed](long-jobs-took-the-room.md)
- [Beside 32 waiting rollups, a batch waited while the fleet was idle](only-32-rollups-were-asked.md)
- [One unprovable batch with a long window tied up the fleet's stake](bonds-waited-for-the-window.md)
- [A job that was harder than declared was given back for ever](harder-job-never-got-the-time.md)
- [Jobs started on machines that could not finish in time](slow-machines-missed-deadlines.md)
- [Stallers could hold all of a job's leases for hours](leases-grew-without-limit.md)
- [One coordinator's false hints got many jobs done twice](false-hints-doubled-work.md)
- [One rollup's tiny jobs ruined the records of honest provers](tiny-jobs-ruined-records.md)
- [A few accounts could make every newcomer's lease last for hours](accounts-compounded-first-leases.md)
- [Claiming a job and falsely giving it back could earn more than declining it](false-reports-cost-no-more-than-a-lapse.md)
- [Fast machines stayed idle while batches were late](fast-machines-stayed-idle.md)
- [Three names that came first left my rollup a twentieth of the fleet](first-names-booked-the-fleet.md)
- [A flood under many rollup names made my batches late](flood-under-many-names.md)
- [Free reports of lack of time might let stallers hold a job for minutes](free-reports-lengthen-leases.md)
- [A machine that dropped all its leases every minute stayed half trusted](habit-of-outages.md)
- [One proof that was held back bought 13% more time for the next](held-back-proof-bought-time.md)
- [A flood of long jobs had most of its work done twice](long-jobs-were-all-raced.md)
- [A rollup that started after very long jobs had filled the fleet waited for them](no-slot-for-a-first-batch.md)
- [A new prover whose first offer lost a race waited two more minutes for work](outrun-newcomer-lost-its-trial.md)
- [Two more ways in which a new prover got no work](newcomer-without-work.md)
- [My long jobs never started while another rollup kept the fleet busy](reserve-starved-long-jobs.md)
- [A rollup got its batches sooner by declaring a window that it could not keep](short-window-jumped-the-queue.md)
- [A rollup that paid for a third of its work was served as fast as one that paid in full](understated-work-was-served-as-well.md)
- [Jobs far harder than declared were each started a dozen times](hard-jobs-were-raced-many-times.md)
- [On a busy fleet, a lasting flood under many names still made my batches late](tiny-shares-took-whole-slots.md)
- [A newcomer that sent two batches at once was starved for good](bursts-were-taken-for-a-flood.md)
- [A fast gang that dragged its leases made batches with short windows late](fast-gang-passed-for-hard-jobs.md)
- [A prover could hold a large job up for nothing, by renewing its offer](renewal-is-a-free-stall.md)
- [One slow second held offers back for a minute](slow-second-holds-offers-back.md)
- [After an outage, the first prover back was given the others' finished jobs](outage-starts-races.md)
- [Two hoarders in a row made every leaf seem hard](hoarders-made-jobs-seem-hard.md)
- [A large leaf went round a fleet of very slow lines](leaf-goes-round-slow-lines.md)
- [An outage of the coordinators made offers lapse](outage-lapses-offers.md)
- [After one renewal, each lease of a large job was three times as long as the last](renewal-lengthens-leases.md)
- [The market inferred the time for a second download, so a gateway could hide it and a staller feign it](inferred-download-time.md)
- [A daemon went on claiming jobs for which it had too little memory](small-machine-never-learns.md)
- [A prover with an unfit backend was told to start](running-prover-told-to-start.md)
- [State that outlived its batch, its outage or its process](state-that-outlives.md)

## Tests and tools

- [Six seeds failed by the simulation's own faults](six-seeds-and-their-checks.md)
- [Three tests of whole clusters failed on a slow disk](tests-on-a-slow-disk.md)
- [The simulation took a corrected date for a frontier that had passed its request](frontier-check-and-hindsight.md)
- [A drill on a starved machine reports `fair_slashes`](starved-provers-in-a-drill.md)
- [The outside checker blames a farm's stopped machine for an idle fleet](farm-on-an-idle-fleet.md)
- [The history checker counted an excused lease as live](excused-lease-counted-as-live.md)
- [The outside check took a market with no bonds for one with no offers](lease-records-at-rest.md)
- [The history checker took a repeated claim for a new lease](repeated-claim-taken-for-a-grant.md)
- [The simulation took a node that kept being killed for sound](liveness-check-missed-kills.md)
- [The simulation demanded a slash that the rules excuse](check-forgot-missing-inputs.md)
- [A staller was excused, and the simulation saw no ground](staller-excused-after-a-rollback.md)
- [The simulation took a refused read for a second ledger](refused-read-taken-for-a-fork.md)
- [The simulation missed a jam that lasted less than a glance](jam-between-glances.md)
- [The check's seeds miss a planted bug that names them](planted-bugs-that-seeds-miss.md)
- [The case `lost_change` failed when one founder had not joined the fork](founder-missed-the-fork.md)
- [Tests could hang with no limit, or fail for starting too early](tests-hang-or-race.md)
- [The check could fail on a newer Rust](unpinned-toolchain.md)
- [A drill no longer notices one coordinator's wrong answer to a batch](drills-outvoted-a-node.md)
- [The drill of skewed clocks raced the wall clock](skew-drill-raced-its-admission.md)
- [The short drills failed on late marks when the machine was starved](drills-judged-a-starved-machine.md)
- [A test of late inputs failed now and then (no bug in this code)](late-inputs-test.md)
- [A test of a lying coordinator failed now and then, because its own observer was lied to](onlooker-heard-the-liar.md)
- [A flipped bit in cached history gave a wrong page](cached-history.md)
- [`batch verify --program` accepted the proof of another program](verify-trusted-the-key.md)
- [A worker is a process with one link](../worker-process.md)
- [Workers in the seeded simulation](../worker-seeds.md)
- [Formats that never change again](../frozen-formats.md)
- [Programs, plans and witnesses](../programs-and-witnesses.md)
- [Nine assumptions about the host: IPv6, SIGHUP, passwords, read errors and cgroups](ordinary-hosts.md)
- [A lease that was not honoured cost no stake while the cluster grew](staller-excused-in-a-growth.md)
