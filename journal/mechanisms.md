# Thirty mechanisms for load and lateness, each switched off in turn

**The problem.** A review of `0c25fbc` counted thirty mechanisms, and nobody could predict them as a whole. We expected that
[votes in the log](votes.md), [the check queue](check-queue.md) and [direct uploads](data-path.md) would leave about twelve.

**They did not. Eight have gone, 22 stay, and seven are new: 29 in all.** The eight were about proofs waiting for a check, or being
sent twice. Most of the rest defend against what workers do not change: many provers on few cores, a hostile port, and a lying
or frozen coordinator. [One page](../docs/overload.md) now explains them together.

Each was switched off in a build that was not kept. The tables name a test that was then seen to fail. A star marks a test
that was written for this, where we found none. A failing test shows that a mechanism is guarded, and not that it is
useful, so those that no guarantee names were also [tried on real processes](#on-real-processes), or had been already.

## The thirty

| | mechanism | gone, or the test that fails without it |
|--:|---|---|
| 1 | a meter of each node's checks | **gone:** the check queue |
| 2 | the governor: offers follow the queue delay | `new_work_waits_while_clients_get_no_turn_and_goes_out_afterwards` |
| 3 | the market's token bucket, now only for 2 | `work_goes_out_no_faster_than_a_majority_can_bear` |
| 4 | a pacer for each backend | **gone:** the check queue |
| 5 | a least lease time, and time for bytes | `a_choked_market_still_allows_a_quick_prover_time_for_slow_coordinators`, `a_lease_is_a_second_longer_for_each_megabyte_that_its_job_moves` |
| 6 | the margin before a slash | `a_minority_s_receipts_lengthen_the_margin_and_save_nobody` |
| 7 | a time of receipt in each verdict | **gone:** receipts in the log |
| 8 | each member's cleared time, and its lag | `a_slash_settles_once_a_majority_has_nothing_that_could_void_it`, `a_proof_that_waited_while_no_client_got_a_turn_is_not_slashed` |
| 9 | the grace past expiry | **gone:** receipts, and the lag of 8 |
| 10 | stuck leases, excuses and strikes. Abstentions have gone | `an_outage_of_a_majority_costs_the_prover_neither_bond_nor_record`, `a_poisoner_is_sidelined_for_twice_as_long_each_time` |
| 11 | the lease clock | `an_outage_makes_batches_late_and_expires_no_lease` |
| 12 | offers and due times allow for the delay | `offers_stop_lapsing_when_every_claim_comes_too_late`, `a_dead_coordinator_does_not_hide_the_queues_of_the_others` |
| 13 | a shorter expiry while stalls fill the fleet | `a_choked_market_still_allows_a_quick_prover_time_for_slow_coordinators`, and [33 late batches](scheduler.md#what-each-rule-is-worth) in one scenario |
| 14 | the heartbeat timeout, and ignoring it after a false alarm. It [no longer follows the delay](cleared-time.md) | `a_lease_that_heartbeats_leave_out_is_raced`, `false_alarms_do_not_pay` |
| 15 | slower keepalives and heartbeats | `a_crowded_node_with_long_queues_asks_for_fewer_heartbeats_and_waits_for_them`\*, `a_crowded_node_asks_for_fewer_heartbeats_when_claims_are_slow`\* |
| 16 | a service timeout that follows commits | `nodes_stay_in_service_while_the_log_grows_slow_for_all_of_them` |
| 17 | a lagging node sends its readers away | `a_node_that_straggles_sends_its_readers_elsewhere_before_it_leaves_service` |
| 18 | a rota of checkers, with standbys | **gone:** a majority of holders |
| 19 | a copy waits for its original | **gone:** uploads are not hedged |
| 20 | abridging queued copies, and the link's window | **gone:** the same. A resend still asks peers without the bytes, and a plain bound for each peer is part of 25 |
| 21 | four deliveries for each lease. The docket has gone | `one_lease_buys_only_four_checks_at_a_node`\* |
| 22 | a rate limiter of its own for the checks of one batch | **gone:** a bucket of 23. The limit is still needed: `a_batch_that_is_refused_after_its_check_cannot_be_checked_without_end` |
| 23 | token buckets at a port, and credits | `a_flood_is_held_to_its_source_s_rate_and_delays_only_its_own_kind`, `what_is_earned_is_spent_without_waiting` |
| 24 | closing connections for room or memory | `a_crowd_displaces_neither_regulars_nor_another_source_s_strangers`, `readers_that_never_read` |
| 25 | bounds on uploads, orders and holdings | `an_upload_takes_up_room_until_its_last_copy_is_dropped`\*, `a_flood_of_free_orders_gets_only_a_part_of_each_commit`\*, `an_account_cannot_pile_up_bytes_that_never_commit` |
| 26 | hedged requests, with a measured delay | `a_frozen_coordinator_costs_half_a_second_once`, `a_network_that_is_slow_everywhere_soon_gets_no_copies`, `an_idle_client_learns_from_late_pulses_that_answers_will_be_slow`\* |
| 27 | a client allows for its own late timers | `a_client_that_is_itself_starved_does_not_blame_its_coordinator` |
| 28 | later hedges where no bond is at risk | `a_coordinator_that_has_slowed_down_is_neither_left_nor_hedged`, `a_prover_that_is_starting_waits_for_its_first_handshake`\* |
| 29 | a spare coordinator, and failback | `a_busy_client_goes_on_being_answered_when_its_coordinator_freezes`, `a_client_that_has_failed_over_asks_its_home_again_unless_answers_are_slow`\* |
| 30 | a second opinion on each lease's end | `a_swallowed_proof`, `a_false_cancellation` |

[Errands](errands.md) were not among the thirty, and were not switched off. They gave the benchmark 28%.

## The new ones

| mechanism | the test that fails without it |
|---|---|
| the check queue | `overloaded_threefold_the_checkers_stay_busy_with_proofs_that_win` |
| a holder asks for more votes | `a_slash_waits_for_a_proof_that_a_minority_received_and_its_holders_see_it_through` |
| a prover's fourth copy | `a_slow_check_causes_no_resend_and_a_holder_that_takes_no_bytes_is_replaced` |
| a gateway asks a slow peer last | `a_frozen_minority_delays_proofs_until_it_is_noticed_and_then_not_at_all` |
| complaints wait longer on a slow log | `a_log_that_is_slow_for_everybody_starts_no_election` |
| each member's quota in the leader's log | `a_member_that_has_used_its_quota_waits_and_holds_up_no_other` |
| one more voter for a light proof | None. It is for [the benchmark's p99](cleared-time.md#the-benchmark-with-tiny-proofs) |

## On real processes

The rig is `scale.toml` with a fifth of its provers and rollups, all honest, and no fault: 4,000 provers and 10,731 jobs.
It had two cores of a very busy machine, and a network namespace in which to count TCP connections. Four variants ran
at a time, and changed cores between rounds. Each figure is one run.

```sh
taskset -c 0-1 coppice drill FILE --duration 30s --provers-per-process 200
```

| switched off | connections, thousands | p99 stretch |
|---|---|---|
| nothing (six runs) | 13 to 17 | 1.9 to 2.4 |
| 2 | 48, 119 | 3.4 with 14% extra work; no end |
| 12, for due times | 17, 54 | 2.8; no end |
| 15 | 43 | 5.1 |
| 27 | 16, 14 | 2.3, 2.2 |
| 28, in an overload | 30, 24 | 2.9, 2.4 |
| 28, at a prover's start | 18, 23 | 2.3, 2.7 |
| all but a plain hedge at 4 times the mean latency | 75, 85 | 4.6, 5.5 |

"No end" means that the drill's reader got no answer for a minute. Both were in one round, and used only 1.3 of their
two cores. I did not find out whether other work had starved them. Every other run had all batches on time, and broke no promise.

With `--provers-per-process 4100` the provers are the ones that lack CPU. No run finished in 320 s, and honest leases expired:
3 in one run with nothing off, and up to 1,127 in the others. Jobs won by then:

| switched off | |
|---|---|
| nothing | 8,547, 10,048, 10,586 |
| 27 | 3,729, 5,159, 132 |
| 15, for slow claims | 1,599, 9,945 |
| learning from late pulses (26), and putting off failback while answers are slow (29) | 4,656, 2,001 |
| only the first, and only the second | 10,228 and 8,128 |

## Merges that were tried, or argued

- **One controller for the governor and the check queue.** I put the check queue's law in the governor's model, where half of an offer's cost
  comes 10 s later. It kept the node 85% busy, with delays of up to 13 s. The governor keeps it over 94% busy, under 0.45 s.
  A proof can wait 13 s for its check at no cost, but claims and heartbeats wait in the other queue. Without its slow growth after an overload,
  the governor reached 0.9 s.
- **A plain hedge.** It is the last row of the first table: five times the connections, and twice the stretch. A retry budget was not built. The copies
  come from thousands of provers that make two or three each, and any budget must allow that many for a failover.
- **One timeout for 16 and 17,** by argument only. 17 is a lag behind the majority, which a node that is cut off cannot see. 16 is a time without a
  commit, and at 17's 0.7 s an election on a slow link would disconnect every prover.

## Wrong guesses

- **That the client's extra waits (27, 28) existed only to absorb hedged uploads.** They save handshakes, and those are as costly as before.
- **That 27 could go,** after two runs with 200 provers to a process showed nothing. With 4,000 it was the largest effect of all.

## What is weak

- The least supported parts are learning from late pulses, and [the early copy of a status read](scale.md#where-a-status-reads-time-goes). Neither has shown a gain by itself.
- The floods on real sockets that I ran passed with no token buckets, and with no closing of strangers for room. They judge progress and not time.
  Only unit tests guard those two. Twelve seeds of `cargo xtask simulate` also passed without 6 and 8, without 11, and without the request for more votes.

This work deleted no behaviour. It added about 700 lines and removed about 420, documents aside. Most of the difference is tests, and the reasons and assertions in each `timeouts.rs`.
