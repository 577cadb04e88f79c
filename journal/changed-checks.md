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
| `c6ba3c29` | The upgrade's `moved` case: none serves, all know a leader, and two report a fork under the previous release. Before, all three served under it | A previous release that cannot find the movers, which is the case's point: the leader may stay on the latest release and call the other two itself | 0.4 rightly reports a fork, so the old check was wrong. To be as strict, then stop any node still on the latest release, and require a leader that runs the previous one | weaker: put it back. `e9717e98` does as the reader advised, and has not been read itself |
| `3cd2e2b1`, `c1de5dc8` | The mutant `lacks-the-latest-sheet` | Tests that miss a market which only lacks the sheet. The mutant now also lets one serve whose sheet differs while its pending sheet is unsure, so it may be caught for that alone | The old line is gone. `3cd2e2b1` planted the old bug exactly, but its text occurs twice. At the new place, give `None` only for `ChainComparison::Ahead`, and else `judge(false).await` | weaker: put it back. `e9717e98` does as the reader advised, and has not been read itself |
| `72de30ca` | `a_burst_on_thin_lines_causes_no_election…`, whose seed, load and limits are unchanged | Nothing new, but its pass is luck: one seed in four has an election, with or without doubts | The product's change stands on its own, but only deals the run anew and fixes no election. The known issues say so. A failing seed, marked as expected to fail, is still owed | as strict |
| `87ed0dc1` | The simulated target is loaded for 280 s, all of its outage, and not for 200 s | The load is heavier, but the test of `giant` is expected to fail, so the change keeps it green | At 200 s it had stopped failing. At 280 s `coppice sim` has 56% of `giant` on time. The test itself was not run again | not read yet |
| `b5fb1b15` | The judge keeps a job's story while a claim of it has had no answer, even once the ledger shows a slash or a reward | The repeat of a claim that was first sent before the job's proof, which it let through already unless 20 s had passed. No rule changed | In `a_backlog_does_not_break_the_target_s_spans_up` a lease was granted at 39 s, its prover was cut off before the answer, and a rival won at 55 s. At 141 s the repeated claim got the old lease, with its expiry at 73 s, and was called `never_redone` | not yet read |
| `28c72c36` | `a_sole_member_needs_its_operator_after_a_reboot_and_for_a_copy_of_its_data` plays a reboot by replacing the anchor's file, and not by deleting the seal | Nothing. No assertion changed | A missing seal now means a copy. Both break the stamp, as a reboot does | not yet read |
| `4c68ce58` | The watcher's table of words: members far ahead of a current Ethereum node, with nobody vouching, must raise `unseen`. Before, they had to raise nothing | An alarm where there was none. The old row's silence is still required of a node that may lag | That row was the bug | not yet read |
| `d1914d04` | The simulator's `loose_proofs_hold_a_block_up…`: an outage adds 0.1 to 0.5 s, where it had to add over 0.5 s | A model in which an outage costs a block less than before. It now fails if that costs more | It asserted the wait on the connection that tight bytes shared with all proofs. With their own lane an outage adds 0.24 s | not yet read |
| with the fix for [a late GPU](bugs/daemon-starts-before-its-gpu.md) | `a_daemon_that_is_told_to_use_gpus_and_finds_none_says_why` wanted status 2 from `prover run`. It now wants the same reason in the log, and work once the driver is there. It wants status 2 and the reason from `prover init` | A daemon that exits for lack of a GPU | That exit was the bug | not yet read |
| with the fix for [leaving in parts](bugs/leaving-in-parts.md) | `unbonding_everything_warns_of_machines_in_service_and_a_repeat_says_what_has_happened` has a delay of an hour, not 2 s | Nothing. No assertion changed | On a slow machine its first part would be ready, and its second unbonding rightly refused | not yet read |
