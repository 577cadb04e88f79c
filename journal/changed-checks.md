# Changed checks

Each change to an existing test, judge or scenario since release 0.4.0 has a row here, and is read by a model that did not write it.

| commit | check | what it lets through now | why | second reader |
|---|---|---|---|---|
| `30aa0a50` `9cc5021b` | The bridge's tests in the market, the audit and the fuzzer | Nothing more. Members repeat each sighting, and a stale one must name the member's next serial, not 1 | A word counts only once it is repeated | as strict |
| `30aa0a50` | The fuzzer's false members | Nothing more. They have a seventh lie | A sighting has a new field | stricter |
| `30aa0a50` | The watcher's tests, and the test of the alerts | Nothing more. The cases are the same, and two more alerts must fire | Members give testimonies, and there is a new alert | stricter |
| `30aa0a50` `5405b3cc` | The planted bugs `one-sighting-credits`, `lacks-the-latest-sheet` and `leases-run-in-outage` | Nothing more. Each is the same bug, for the same catchers | Their code moved | as strict |
| `6f3bd242` | The simulation's faults of Ethereum | Nothing more. A run's first harmful lie passes to every node in turn, so the bridge's seeds are other runs | Only a fixed minority lied | stricter |
| `c64b062b` | `a_minority_whose_ethereum_nodes_were_restored_too_acknowledges_nothing` | Nothing more. Its two Ethereum nodes are forked, not stuck | A stuck node now bars its coordinator, which a new test shows | as strict |
| `fda19a29` | `five_coordinators_restored_from_before_a_sheet_acknowledge_no_write`, and the case `restored_before_a_sheet` | Nothing more. They sign the rollback offline, with `--allow-incomplete` | The command now refuses that data, and the nodes must still do so too | as strict |
| `763775eb` `c619ede5` | The fuzzer's record of the rules | The rules of version 9 | The market's behaviour changed | as strict |
| `2ddd9e8a` `304cc9f6` `a6901fed` | The upgrade's cases, and the outside cases of old releases | Nothing more. They start from 0.4.1, or go through it. 0.3.0 and 0.4.0 each have a case in the release's check | There is a new release. The case `bridged` is new | as strict |
| `2ddd9e8a` | The upgrade's case `spans` | It runs only in the release's check, and no longer in CI. An old daemon may win spans. No old worker, consent or audit is refused | Only 0.3.0 lacks spans, and its programs are no longer served. The audit must still count 46 rewards and one slash | weaker, with a real reason. But a worker of 0.3.0 is still refused, and no test shows that now |
| `763775eb` | The tests of the migration from 0.3.0: the states of leases, and a market with no spans | They are gone. The state of 0.4.0 must be consistent, with and without a bridge | That migration is now the previous release's | as strict, for the code that is left |
| `5b66e96b` | `json_is_refused_to_a_release_that_is_too_old_or_too_new` | Nothing more. Its releases are one later | There is a new release | as strict |
| `5b66e96b` | `a_program_that_states_no_release_is_served` | A client that states no release is served, where 0.5.0 was to refuse it. That includes the programs of 0.3.0 | Browsers and curl state none | weaker, with a real reason: the promise changed |
| `dcfc002c` | The fuzzer's bound on the lease clock | After any standstill, one step may make up for it. That is still at most `lease_clock_step`, and no more than has passed | The lease clock waits while the time is in doubt | weaker, with a real reason |
| `dcfc002c` | The fuzzer's model of a lease's last moment | Nothing more. It has the new rule, and still demands equality | A late batch leaves a lease the time that an outage took | as strict |
| `2eea7205` | The outside judge's P9 and P49 | Less: no batch may be dated before a majority could have had its proof. The faults and their seed are the same | It missed a date from before an outage | stricter |
| `c7f3850c` | `a_batch_whose_final_proof_is_stored_as_a_long_pause_ends_is_late`, which is new | Nothing more. The pause comes while the batch awaits custody | It came after finality, and so staged nothing | as strict |
| `f35b6a4e` | `a_network_that_was_off_for_under_an_hour_starts_by_itself…`, and `a_clock_that_has_gone_back_is_no_proof_of_youth…` | A network of one or two need not start by itself after a reboot. There they restart its processes | A rolled-back volume could fork such a network | weaker, with a real reason: the promise changed |
| `f35b6a4e` | `a_small_network_goes_on_after_a_reboot_on_the_word_of_one_operator` | Nothing more. Its network is a new one, not an earlier release's | The rule is now the same for both | as strict |
| `c89ac9f0` | `a_sole_member_needs_its_operator_after_a_reboot_and_for_a_copy_of_its_data` | A sole member must wait for `coordinator resume` after a reboot, where it had to start by itself. The check of a copy is the same | The same change of rule | weaker, with a real reason: the promise changed |
| `97d06cbf` | `settling_leaves_orphans_out_and_stops_where_the_contract_would_refuse` | A rewind past a settled batch, with that batch's own transactions. It parts with other transactions, and checks the advice too | The same transactions end in the contract's state | as strict |
| `e2e57ae3` | `an_operator_abandons_batches_and_later_rewinds_to_an_earlier_final_state` | A repeated abandon must get its receipt. All three refusals are still checked, on other batches | That abandon had applied | as strict |
| `e2e57ae3` | `a_number_holds_one_batch_and_its_proof_comes_back_in_order`, and `a_job_that_fails_again_and_again_costs_a_prover_one_self_test_at_most` | Nothing more. They name the epoch, and a `DELETE` without one must be refused | A number that was used again names no one batch | as strict |
| `4431796d` | `a_command_about_a_batch_is_the_same_request_after_abandons…`, which is new | Terms for a past batch are refused with `change_pending` once a change is pending. `already_accepted` is checked before that | A pending change is reported first | as strict |
| `1fd2903e` | `nobody_serves_a_worker_that_is_revoked_while_its_coordinator_is_down`, which was new and expected to fail | It is gone, so that open bug has no test | It did not show the bug, which takes real processes | weaker, with a real reason. The bug still needs a case |
| `b2aa6021` | The simulator's two tests of `half-the-cost.toml` | Nothing more. They leave out the scenario's new waits, and so run as before. Three tests with the waits are expected to fail | The simulator had the target on time, and real machines did not | as strict. They do not show that the target is met |
| `b1b65f84` | `a_busy_fleet_keeps_its_spans_beside_small_machines`, `far_harder_jobs_are_not_proved_many_times_over…`, the price after half of the fleet has gone, and `servers.toml` on eight seeds | Nothing more. Each tighter limit is expected to fail, and the limit of 0.4.0 must still hold | Wider limits, a mean and one seed had hidden the failures | stricter |
| `b1b65f84` | `posing_as_small_provers_does_not_pay` | It is expected to fail, over 12 seeds. CI passes with a gain from 3 to 8%, where three seeds had to stay under 3% | Those three passed by luck | weaker, with a real reason. Its aim is stricter |
| `b1b65f84` | `farming_trials_does_not_pay_in_short_windows` | It is expected to fail, over 32 seeds. CI passes with a gain of three standard errors, about 12%, where eight seeds had to show none | Those eight passed by luck | weaker, with a real reason. But the ceiling grows with the noise |
| `b1b65f84` | `late/gpus-and-cpus-thrifty.toml` | It no longer runs with no time to make good, and its companion test is gone | It meets its limit of extra work with the shipped rule | stricter |
| `b35dfaf1` | The tests of farming trials and of posing as small provers | Nothing more. Only the figures in two comments changed | They were measured again | as strict |
| `386c1491` | The fuzzer's `may_be_forgotten` | Less: only certain losses before the last moment | It was wider than the market's rule | stricter |
| `54d3fcdd` | `the_guilty_are_slashed`: losses | A staller keeps its bond if a majority reported certain losses at one time of its lease. Each must have had an old disk after the claim, or a full one since its process started | That was the market's rule in 0.4.0, and has its own test | weaker, with a real reason. No planted bug has met the excuse |
| `54d3fcdd` | `the_guilty_are_slashed`: notices | A lease that was won is not slashed, if its prover had sent a valid proof on a notice | That prover is no staller | as strict: the check was wrong |
| `54d3fcdd` | `the_guilty_are_slashed`: censors | A slash is later by as long as a censor led while it was due | The guarantees of 0.4.0 allow that | weaker, with a real reason |
| `54d3fcdd` | The simulation's check of recovery | A serving node that lacks only undecided blobs has 95 s, not 30. It must then have something written off, though that may be something else | A write-off takes a minute, as in 0.4.0 | weaker, with a real reason. No planted bug has met the extra time |
| `54d3fcdd` | The simulation's faults | They spare the data of the member whose log a signed rollback names, until that is in force | No rollback can outlive its backup | weaker, with a real reason. If that backup is lost, the nodes wait for ever, which has no test |
| `54d3fcdd` | The planted bug `staller-is-forgotten` | Nothing more. It names the seeds from 60000000 | Those from 0 do not check stakes, and missed it | as strict |
| `c6ba3c29` | The upgrade's `lone` case: the change under way is a replacement, and no longer an addition | Nothing. The refusal, the cancellation and the serial are checked as before | A sole member of 0.4 cannot grow | as strict |
| `c6ba3c29` | The upgrade's `doubts` and `older` cases name `--system stand-in` | Nothing. No assertion changed | 0.4 has another default proof system | as strict |
| `c6ba3c29` | The upgrade's `moved` case: none serves, all know a leader, and two report a fork under the previous release. Before, all three served under it | A previous release that cannot find the movers, which is the case's point: the leader may stay on the latest release and call the other two itself | 0.4 rightly reports a fork, so the old check was wrong. To be as strict, then stop any node still on the latest release, and require a leader that runs the previous one | as strict since `e9717e98`, which does that. It was weaker before |
| `3cd2e2b1`, `c1de5dc8` | The mutant `lacks-the-latest-sheet` | Tests that miss a market which only lacks the sheet. The mutant now also lets one serve whose sheet differs while its pending sheet is unsure, so it may be caught for that alone | The old line is gone. `3cd2e2b1` planted the old bug exactly, but its text occurs twice. At the new place, give `None` only for `ChainComparison::Ahead`, and else `judge(false).await` | as strict since `e9717e98`, which does that. It was weaker before |
| `e9717e98` | The upgrade's `bridged` case has leaves of 1 s, not 6, and does not wait for its submission to end | A submission that fails there is made again. The daemon must still be paused while it holds a span | A span could be proved before its command had ended | weaker, with a real reason. To be as strict, check the status of each submission that ends |
| `72de30ca` | `a_burst_on_thin_lines_causes_no_election…`, whose seed, load and limits are unchanged | Nothing new, but its pass is luck: one seed in four has an election, with or without doubts | The product's change stands on its own, but only deals the run anew and fixes no election. The known issues say so. A failing seed, marked as expected to fail, is still owed | as strict |
| `87ed0dc1` `b5db8d4e` | The simulated target is loaded for 280 s, all of its outage, and not for 200 s. The test of `giant` is then no longer expected to fail | Nothing more. `giant` must have 99% on time under the longer load | At 200 s that test had stopped failing, while at 280 s only 56% were on time. The marker went with the fix for rows | stricter |
| `b5fb1b15` | The judge keeps a job's story while a claim of it has had no answer, even once the ledger shows a slash or a reward | The repeat of a claim that was first sent before the job's proof, which it let through already unless 20 s had passed. No rule changed | In `a_backlog_does_not_break_the_target_s_spans_up` a lease was granted at 39 s, its prover was cut off before the answer, and a rival won at 55 s. At 141 s the repeated claim got the old lease, with its expiry at 73 s, and was called `never_redone` | as strict: the check was wrong. Only a lease that the ledger has paid or slashed is affected, and `fair_slashes` now holds the repeat's expiry against the slash. The judge has no test of this |
| `28c72c36` | `a_sole_member_needs_its_operator_after_a_reboot_and_for_a_copy_of_its_data` plays a reboot by replacing the anchor's file, and not by deleting the seal | Nothing. No assertion changed | A missing seal now means a copy. Both break the stamp, as a reboot does | as strict. A new test has the missing seal |
| `4c68ce58` | The watcher's table of words: members far ahead of a current Ethereum node, with nobody vouching, must raise `unseen`. Before, they had to raise nothing | A watcher that never finds that its node may lag, and so raises a false alarm. The old row's silence is checked only with `may_lag` set by the test. Three new rows are stricter | That row was the bug | weaker, with a real reason. To be as strict, get the silence from `Watcher::step`, with an old latest block and with a sheet that is posted meanwhile |
| `d1914d04` | The simulator's `loose_proofs_hold_a_block_up…`: an outage adds 0.1 to 0.5 s, where it had to add over 0.5 s | A model in which an outage costs a block less than before. It now fails if that costs more | It asserted the wait on the connection that tight bytes shared with all proofs. With their own lane an outage adds 0.24 s | as strict: it has two bounds, and fails with the shared lane |
| `7b814249` | `a_daemon_that_is_told_to_use_gpus_and_finds_none_says_why` wanted status 2 from `prover run`. It now wants the same reason in the log, and work once the driver is there. It wants status 2 and the reason from `prover init` | A daemon that keeps running with no GPU. Status 2 is still required of `--gpus` with no backend | [That exit was the bug](bugs/daemon-starts-before-its-gpu.md) | as strict |
| `eb4c8af1` | `unbonding_everything_warns_of_machines_in_service_and_a_repeat_says_what_has_happened` has a delay of an hour, not 2 s | Nothing. No assertion changed | On a slow machine its first part would be ready, and its second unbonding rightly refused, which [a new test](bugs/leaving-in-parts.md) checks | as strict |
| `763775eb` | `in_a_late_batch_only_a_lease_on_a_proved_job_gets_time_to_make_good` is deleted | Nothing that is left. It tested the step `lease_states` of the migration from 0.3.0. The market's own rule has `a_lease_of_a_late_batch_has_its_whole_term_and_no_more` and `a_batch_that_goes_late_for_another_job_takes_no_time_from_a_proved_one` | That step went in the same commit, since 0.4.0 runs it | as strict |
| `02304f0a` | The testbed runs at most 36 founders at once in one process | Clusters that fail when over a hundred nodes share one disk. No test's own limit, load or assertion changed | Three tests failed once, and [the cause is inferred](bugs/tests-on-a-slow-disk.md): their messages were lost, and the third never failed again. The contention was no planned fault | weaker, with a real reason. But that no batch is accepted with syncs of 1.7 s has no test and no known issue. To be as strict, stage slow syncs on purpose, with two of five dead |
| `02304f0a` | `a_node_left_alone_fails_its_reads_and_ends_its_streams` repeats its call for a stream | A ready leader that refuses a stream, with any error, for up to two minutes. The survivor may by then be a follower, which is the easier case | A slow sync took the node out of service before the test's own fault | weaker, with a real reason. To be as strict, repeat only on `unavailable`, and choose the leader anew at each try. `26faca0e` does the first |
| `2e646b93` | The simulator's model gives tight blobs their own lane, and vets them in groups of 6 MiB, not 16 | Every simulated block waits less. The figures of `[pushes]` are still those that were fitted with a shared lane | The product has both changes | weaker, with a real reason. To be as strict, fit the figures again on separate machines |
| `d8bc0d45` | The drills' operator has several batches on their way through the SDK | Nothing that was checked. But any error of a batch behind another is left out of the history, and the batch is sent again, so no drill sees a false refusal of one | The SDK now sends batches side by side | as strict |
| `bea5c3da` | `a_rollup_that_is_behind_has_a_batch_accepted_every_three_round_trips`, which is new | 180 round trips for 60 batches, not 140 | The first limit was [a wrong guess](side-by-side.md). It takes 2.6 for each, and took 7.3 before the fix | weaker, with a real reason. A limit of 165 would be closer. `26faca0e` makes it 170 |
| `bea5c3da` | `they_are_paid_once_whenever_the_leader_or_the_gateway_fails`, which is new | A double payment at 8 of its 12 moments, after a fault of over 6 s (it was 10), or later than 3 s after the fault (it was 10) | None is on record, nor whether it had failed | weaker, with no reason given. `26faca0e` puts it all back |
| `0393a032` | The two tests of `shared_checks.rs`, which are new | A delivery amid a flood takes 8 checks' time, not 5. The other test has 128 servers of 8 slots, not 32 of 32, and longer merges, and may make 192 offers, not 128. Its limit on the peak is the same | The delivery waits for the check of the final proof too, and the flood's own take over 20. The number of offers is only a precondition | weaker, with a real reason. To be as strict, time a leaf that ends no batch against 5 |
| `f751e9bb` | The unit tests of the worker's checker | Nothing. No assertion changed | Checks now wait for turns | as strict |
| `d58d8f11` | The test of a fleet's sizes in `tiers.rs` | Nothing. It also checks `single_slots` | That field is new | stricter |
| `f61bc06e` | The fuzzer's record of the rules | Another behaviour under version 9 | The market's behaviour changed, and version 9 is not released | as strict |
| `7b814249` | The scripts `new_job_overtakes_the_debt`, `long_job_takes_the_debts_slot` and `drained_daemon_works_on` are deleted | Nothing more. `debts_first.rs` stages the first two with the shipped time to make good. `farm_books.rs` and `stops.rs` have both drains | Their bugs have tests in CI | as strict |
| `7b814249` | The scripts `restart_before_the_gpu` and `late_driver_ends_the_prover` are deleted | A daemon that waits for its GPU and is announced, but then proves nothing, or loses the lease of its earlier run | The test of a late GPU shows the cause | weaker, with a real reason. To be as strict, have that test's daemon hold a lease before it restarts, and win it |
| `eb4c8af1` | The scripts `self_test_outlasts_the_lease`, `slow_job_is_cut_until_slashed` and `leaving_in_parts` are deleted | Nothing more. `second_tries.rs` and `endless_job.rs` require no slash, and the CLI's `prover.rs` has both ways of leaving | Their bugs have tests in CI | as strict |
| `eb4c8af1` | The script `hungry_program_starves_a_span` is deleted | A span that is slashed for a reason outside the device. `bonds_first.rs` checks only that its jobs get turns | The cause was in the device | weaker, with a real reason. To be as strict, run a daemon with a long leaf, a span and a failing program, and require no slash |
| `eb4c8af1` | The scripts `broken_backend_blames_the_program` and `stuck_execution_is_never_mended` are deleted | A batch that is late, and a slash. `proves_a_program_despite` wants only finality within 600 s, and no sign of failing. Its backend fails, and never crashes as the script's did | Their causes have tests in CI | weaker, with a real reason. To be as strict, also require that the batch is on time and nothing is slashed, and add a crash |
| `15ddff3c` | The script `abandoned_batch_keeps_servers_idle` is deleted | Nothing more. The scheduler's `standby.rs` allows no free slot, where the script allowed four | Its bug has a test in CI | stricter |
| `38d868ab` | The scripts `check_ignores_the_price`, `deploy_after_the_rewind`, `key_in_a_bare_error`, `lost_witnesses_go_unnoticed`, `notice_runs_on_full_disks`, `liar_words_the_refusal` and `theft_behind_a_member_led_ahead` are deleted, with their scaffolding and the row of `wrap_storm orphan` | Nothing more of their bugs. Each has a test with the same trigger and outcome. Those of the key, the notice, the refusal and the theft call the library, and not the command | Their bugs have tests in CI | as strict |
| `38d868ab` | The script `liar_as_the_gateway` is deleted | False earnings in `prover status --since`. `answers/gateway.rs` checks the limit, the streams and `ledger export` | Both commands read leases by the same code | weaker, with a real reason. To be as strict, run that command too |
| `38d868ab` | The script `carried_seals_exceed_max_proof_bytes` is deleted | A submission that is accepted though its quote is refused. The test asks only for quotes | Both go through the same check | weaker, with a real reason. To be as strict, submit 161 leaves, and deliver the root of 160 |
| `38d868ab` | The script `underpriced_for_ever` is deleted | A command that never ends though every look fails. The test checks only the poster's looks | The cause was a look that succeeded | weaker, with a real reason. To be as strict, require status 5 of `wallet deposit` |
| `38d868ab` | The script `copied_files_need_no_resume` is deleted | A restore after a crash that follows the last payment at once: the test first waits for two renewals of the seal. And a node that logs its doubt, but acknowledges a payment before `resume` | The test's new third kind of restore, into the same files, needs that wait | weaker, with a real reason. To be as strict, wait only for that kind, and require that a payment fails |
| `38d868ab` | The script `revocation_that_does_nothing` is deleted | A `worker revoke` that never calls `tell_members`, since the test calls that itself. And connections that stay open from before, since each of its probes dials anew | The other members' refusal has a test in CI | weaker, with a real reason. To be as strict, run the command, and keep one connection. That the dead member's own workers still serve the name has no test |
| `26faca0e` | `a_node_left_alone_fails_its_reads_and_ends_its_streams` | Less: it repeats its call only on `unavailable`. The survivor may still be a follower by then | `02304f0a` repeated it on any error | stricter. To be as strict as at first, choose the leader anew at each try |
| `26faca0e` | `a_rollup_that_is_behind_has_a_batch_accepted_every_three_round_trips` | Less: 170 round trips for 60 batches, not 180. The first limit was 140 | It takes about 156 | stricter |
| `26faca0e` `42d50460` | `they_are_paid_once_whenever_the_leader_or_the_gateway_fails` | Less: it has all 12 moments again, with 10 s of fault and 10 s after it. Each moment is now a test, with the same manner and assertions | `bea5c3da` had cut it. In one test, each stage ran on beside the later ones | stricter, and as strict as at first |
| `ad43232b` | The fuzzer's record of the rules | Another behaviour under version 9, for the same commands | The market's behaviour changed, and version 9 is not released | as strict |
| `69afd3f7` | The script `wrap_storm` is deleted | Nothing more in CI, where no case ran it. Its `orphan` has the test `settle_fails_for_a_batch_that_the_contract_has_passed_over`. Its `storm`, run only by hand, has no equal among the rollup's tests: they kill the batcher, but no backend or runner, and freeze nothing | It had no row in the list of cases since `38d868ab`, and `storm` had none before that commit either | as strict |
| `09527f5b` | The planted bugs `remote-worker-passes-forgery`, `remote-worker-spares-forgery` and `worker-failure-is-forgery`, and `rogue.patch` | Nothing more. Each is the same bug, for the same catchers. Only a line of the patch's context differs | Their code moved | as strict |
| `42d50460` | The simulation's `watermarks_are_true` | A frontier that passes the node's own clock of when it was first seen to hold a request, up to the request's new date, and never beyond the furthest lease clock of that moment. So a node that was behind may move a date within that range without cause. For a node that was not behind, nothing more | Seed 180000018 failed, and the check was wrong: it took a stale clock for the time of arrival. `hindsight.rs` moves such a date on by design, lest a late request seem punctual, and `frontier.rs` never passes the date. A date later than the truth still fails, since the cap is the check's own | weaker, with a real reason. It is as strict about the true time of arrival. This rests on the code: the seed was not replayed for this reading, nor the planted bug `frontier-passes-arrival` |
| `11290fad` | `spans_that_end_together_count_once_each_in_what_a_jammed_node_asks_for`, which was new, is deleted with the fix that it was for | The governor counting slots as leases, which is open and has no test | The test's batch got no spans, so it failed without showing the fault | not yet read |
| `42fc775e` | The scripts `refused_and_applied_by_its_gateway` and `repairing_beside_a_silent_member` are deleted | A fault of either that shows only on real processes | Both held, once each, on the fixed program, and both bugs have tests | not yet read |
