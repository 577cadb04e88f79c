# promtool test rules alerts-test.yml
#
# The alerts that take too long to provoke on a live cluster, and a quiet network that raises none.
rule_files: [alerts.yml, rollup-alerts.yml, bridge-alerts.yml]
evaluation_interval: 1m

tests:
  - name: a healthy network is silent
    interval: 1m
    input_series:
      - { series: 'up{job="coppice-coordinator"}', values: 1x90 }
      - { series: coppice_ready, values: 1x90 }
      - { series: coppice_worker_linked, values: 1x90 }
      - { series: coppice_workers_in_trouble, values: 0x40 1 0x48 }
      - { series: coppice_worker_unreachable_peers, values: 0x40 1x2 0x46 }
      - { series: coppice_clock_skew_seconds, values: 0.05x90 }
      - { series: coppice_market_time_seconds, values: 0+60x90 }
      - { series: coppice_repairing, values: 1x5 0x85 }
      - { series: coppice_bridge_contradicted, values: 0x90 }
      - { series: coppice_bridge_frozen, values: 0x90 }
      - { series: coppice_bridge_sheet_time_seconds, values: 0x59 3000x30 }
      - { series: coppice_ethereum_in_trouble, values: 0x40 1x2 0x46 }
      - { series: 'coppice_member_ethereum_time_seconds{member="north"}', values: -900+60x90 }
      - { series: coppice_fork, values: 0x90 }
      - { series: coppice_history_store_in_trouble, values: 0x40 1x4 0x44 }
      - { series: coppice_history_local_bytes, values: 900x90 }
      - { series: coppice_history_local_bound_bytes, values: 2000x90 }
      - { series: coppice_history_failed_checks, values: 0x90 }
      - { series: 'coppice_anchor{instance="a"}', values: 0x40 1x50 }
      - { series: 'coppice_anchor{instance="b"}', values: 0x41 1x49 }
      - { series: coppice_term, values: 1x40 2x50 }
      - { series: 'coppice_member_readings{member="north"}', values: 0+240x90 }
      - { series: 'coppice_member_readings{member="restarted"}', values: 0+240x84 20160x3 20400+240x2 }
      - { series: 'coppice_member_readings{member="removed"}', values: 0+240x70 stale }
      - { series: coppice_provers, values: 600x90 }
      - { series: 'coppice_lacks_provers{rollup="tern"}', values: 0x90 }
      - { series: coppice_slots, values: 600x90 }
      - { series: coppice_busy_slots, values: 400x90 }
      - { series: 'coppice_batches_total{change="late"}', values: 0x90 }
      - { series: 'coppice_backlog{rollup="tern"}', values: 2x90 }
      - { series: 'coppice_backlog_limit{rollup="tern"}', values: 20x90 }
      - { series: 'coppice_window_seconds{rollup="tern"}', values: 600x90 }
      - { series: 'coppice_deadline_slack_seconds{rollup="tern"}', values: 550x90 }
      - { series: coppice_disk_size_bytes, values: 1000000x90 }
      - { series: coppice_disk_free_bytes, values: 400000-10x90 }
      - { series: coppice_disk_spare_bytes, values: 150000-10x90 }
      - { series: coppice_no_space_votes_total, values: 0x90 }
      - { series: coppice_out_of_space, values: 0x90 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 90m, exp_samples: [] }

  - name: slow troubles are noticed
    interval: 1m
    input_series:
      - { series: coppice_repairing, values: 1x90 }
      - { series: coppice_backends_out, values: 1x90 }
      - { series: 'coppice_history_store_in_trouble{instance="a"}', values: 1x90 }
      - { series: 'coppice_history_local_bytes{instance="b"}', values: 2100x90 }
      - { series: 'coppice_history_local_bound_bytes{instance="b"}', values: 2000x90 }
      - { series: 'coppice_history_failed_checks{instance="c"}', values: 0x60 1x29 }
      - { series: coppice_worker_linked, values: 0x90 }
      - { series: coppice_workers_in_trouble, values: 1x90 }
      - { series: coppice_worker_unreachable_peers, values: 1x90 }
      - { series: coppice_clock_skew_seconds, values: -3x90 }
      - { series: coppice_market_time_seconds, values: 3600+60x90 }
      - { series: 'coppice_member_readings{member="north"}', values: 0+240x90 }
      - { series: 'coppice_member_readings{member="east"}', values: 0+240x78 18720x12 }
      - { series: coppice_bridge_contradicted, values: 0x89 1 }
      - { series: coppice_bridge_frozen, values: 1x90 }
      - { series: coppice_bridge_sheet_time_seconds, values: -10000x90 }
      - { series: 'coppice_ethereum_in_trouble{instance="a"}', values: 1x90 }
      - { series: 'coppice_member_ethereum_time_seconds{member="east"}', values: 0x90 }
      - { series: coppice_fork, values: 0x85 1x5 }
      - { series: 'coppice_anchor{instance="a"}', values: 1x90 }
      - { series: 'coppice_anchor{instance="b"}', values: 0x90 }
      - { series: coppice_term, values: 1+1x90 }
      - { series: coppice_slots, values: 600x90 }
      - { series: coppice_busy_slots, values: 500x90 }
      - { series: 'coppice_backlog{rollup="tern"}', values: 17x90 }
      - { series: 'coppice_backlog_limit{rollup="tern"}', values: 20x90 }
      - { series: coppice_disk_size_bytes, values: 1000000x90 }
      - { series: coppice_disk_free_bytes, values: 400000-500x90 }
      - { series: coppice_no_space_votes_total, values: 0+1x90 }
      - { series: coppice_out_of_space, values: 1x90 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 90m
        exp_samples:
          - { labels: '{alertname="CoppiceRepairStuck"}', value: 1 }
          - { labels: '{alertname="CoppiceHistoryStoreInTrouble"}', value: 3 }
          - { labels: '{alertname="CoppiceWorkerDown"}', value: 1 }
          - { labels: '{alertname="CoppiceWorkerInTrouble"}', value: 1 }
          - { labels: '{alertname="CoppiceWorkerCutOff"}', value: 1 }
          - { labels: '{alertname="CoppiceBridgeContradicted"}', value: 1 }
          - { labels: '{alertname="CoppiceBridgeFrozen"}', value: 1 }
          - { labels: '{alertname="CoppiceSheetOverdue"}', value: 1 }
          - { labels: '{alertname="CoppiceEthereumInTrouble"}', value: 2 }
          - { labels: '{alertname="CoppiceFork"}', value: 1 }
          - { labels: '{alertname="CoppiceAnchorStale"}', value: 1 }
          - { labels: '{alertname="CoppiceBackendOut"}', value: 1 }
          - { labels: '{alertname="CoppiceClockSkew"}', value: 1 }
          - { labels: '{alertname="CoppiceMarketTimeWrong"}', value: 1 }
          - { labels: '{alertname="CoppiceMemberAway"}', value: 1 }
          - { labels: '{alertname="CoppiceLeaderFlapping"}', value: 1 }
          - { labels: '{alertname="CoppiceFleetShort"}', value: 1 }
          - { labels: '{alertname="CoppiceBacklogFilling"}', value: 1 }
          - { labels: '{alertname="CoppiceDiskFilling"}', value: 1 }
          - { labels: '{alertname="CoppiceDiskShort"}', value: 1 }
          - { labels: '{alertname="CoppiceOutOfSpace"}', value: 1 }

  - name: provers that would not take a rollup's batch do not hide that it has none
    interval: 1m
    input_series:
      - { series: coppice_provers, values: 600x5 }
      - { series: 'coppice_lacks_provers{rollup="tern"}', values: 1x5 }
    promql_expr_test:
      - { expr: 'count(ALERTS{alertname="CoppiceNoProvers", rollup="tern"})', eval_time: 3m, exp_samples: [{ labels: '{}', value: 1 }] }

  - name: a batch is late after an outage of 11 minutes
    interval: 1m
    input_series:
      - { series: 'coppice_batches_total{change="late"}', values: 1x10 stale _x10 1x10 }
      - { series: coppice_market_time_seconds, values: 0+60x10 stale _x10 1320+60x10 }
      - { series: coppice_last_late_time_seconds, values: 1x10 stale _x10 1319x10 }
    promql_expr_test:
      - { expr: 'count(ALERTS{alertname="CoppiceBatchLate"})', eval_time: 23m, exp_samples: [{ labels: '{}', value: 1 }] }
      - { expr: 'count(ALERTS{alertname="CoppiceBatchLate"})', eval_time: 30m, exp_samples: [] }

  - name: the same on a node of release 0.1
    interval: 1m
    input_series:
      - { series: 'coppice_batches_total{change="late"}', values: 0x10 stale _x10 1x10 }
    promql_expr_test:
      - { expr: 'count(ALERTS{alertname="CoppiceBatchLate"})', eval_time: 23m, exp_samples: [{ labels: '{}', value: 1 }] }
      - { expr: 'count(ALERTS{alertname="CoppiceBatchLate"})', eval_time: 30m, exp_samples: [] }

  - name: a gap in the scrapes does not bring back an old late batch
    interval: 1m
    input_series:
      - { series: 'coppice_batches_total{change="late"}', values: 1x10 stale _x10 1x10 }
      - { series: coppice_market_time_seconds, values: 0+60x10 stale _x10 1320+60x10 }
      - { series: coppice_last_late_time_seconds, values: 1x10 stale _x10 1x10 }
    promql_expr_test:
      - { expr: 'count(ALERTS{alertname="CoppiceBatchLate"})', eval_time: 23m, exp_samples: [] }
      - { expr: 'count(ALERTS{alertname="CoppiceBatchLate"})', eval_time: 30m, exp_samples: [] }

  - name: an operator hears of its own troubled rollup, and not of its healthy one
    interval: 1m
    input_series:
      - { series: 'coppice_rollup_readable{rollup="tern"}', values: 1x90 }
      - { series: 'coppice_rollup_readable{rollup="heron"}', values: 0x90 }
      - { series: 'coppice_rollup_failing_batches{rollup="tern"}', values: 0x90 }
      - { series: 'coppice_rollup_failing_batches{rollup="heron"}', values: 1x90 }
      - { series: 'coppice_rollup_late_batches{rollup="tern"}', values: 0x90 }
      - { series: 'coppice_rollup_late_batches{rollup="heron"}', values: 1x90 }
      - { series: 'coppice_rollup_at_risk_batches{rollup="tern"}', values: 0x90 }
      - { series: 'coppice_rollup_at_risk_batches{rollup="heron"}', values: 1x90 }
      - { series: 'coppice_rollup_backlog{rollup="tern"}', values: 2x90 }
      - { series: 'coppice_rollup_backlog{rollup="heron"}', values: 35x90 }
      - { series: 'coppice_rollup_backlog_limit{rollup="tern"}', values: 40x90 }
      - { series: 'coppice_rollup_backlog_limit{rollup="heron"}', values: 40x90 }
      - { series: 'coppice_rollup_funded_batches{rollup="tern"}', values: 400x90 }
      - { series: 'coppice_rollup_funded_batches{rollup="heron"}', values: 3x90 }
      - { series: 'coppice_rollup_last_accepted_time_seconds{rollup="tern"}', values: 5000x90 }
      - { series: 'coppice_rollup_last_accepted_time_seconds{rollup="heron"}', values: 0x90 }
    promql_expr_test:
      - expr: count by (rollup) (ALERTS{alertstate="firing"})
        eval_time: 90m
        exp_samples: [{ labels: '{rollup="heron"}', value: 7 }]

  - name: a false sheet pages within a minute, and only the troubled watcher, relay and settler raise alerts
    interval: 1m
    input_series:
      - { series: 'coppice_watcher_false_sheet{instance="well"}', values: 0x90 }
      - { series: 'coppice_watcher_false_sheet{instance="ill"}', values: 0 1x89 }
      - { series: 'coppice_watcher_unseen_sheet{instance="well"}', values: 0x90 }
      - { series: 'coppice_watcher_unseen_sheet{instance="ill"}', values: 0 1x89 }
      - { series: 'coppice_watcher_knows_committee{instance="well"}', values: 1x90 }
      - { series: 'coppice_watcher_knows_committee{instance="lost"}', values: 1 0x89 }
      - { series: 'coppice_watcher_members{instance="well"}', values: 5x90 }
      - { series: 'coppice_watcher_members{instance="ill"}', values: 5x90 }
      - { series: 'coppice_watcher_vouching_members{instance="well"}', values: 5x90 }
      - { series: 'coppice_watcher_vouching_members{instance="ill"}', values: 5 3x89 }
      - { series: 'coppice_watcher_block_age_seconds{instance="well"}', values: 12x90 }
      - { series: 'coppice_watcher_block_age_seconds{instance="ill"}', values: 0+60x90 }
      - { series: 'coppice_watcher_sheet_age_seconds{instance="well"}', values: 0+60x90 }
      - { series: 'coppice_watcher_sheet_age_seconds{instance="ill"}', values: 300000+60x90 }
      - { series: 'coppice_watcher_timeout_seconds{instance="well"}', values: 604800x90 }
      - { series: 'coppice_watcher_timeout_seconds{instance="ill"}', values: 604800x90 }
      - { series: 'coppice_watcher_cap_used_ratio{instance="well"}', values: 0.5x90 }
      - { series: 'coppice_watcher_cap_used_ratio{instance="ill"}', values: 0.95x90 }
      - { series: 'coppice_relay_behind{instance="well"}', values: 0x85 1x4 }
      - { series: 'coppice_relay_behind{instance="ill"}', values: 1x90 }
      - { series: 'coppice_relay_ether{instance="well"}', values: 50-0.001x90 }
      - { series: 'coppice_relay_ether{instance="ill"}', values: 1-0.001x90 }
      - { series: 'coppice_settler_waiting_batches{instance="well"}', values: 9x9 8x9 7x9 6x9 5x9 4x9 3x9 2x9 1x10 }
      - { series: 'coppice_settler_waiting_batches{instance="ill"}', values: 0+1x90 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - { labels: '{alertname="CoppiceFalseSheet"}', value: 1 }
          - { labels: '{alertname="CoppiceBridgeFilling"}', value: 1 }
      - expr: count by (instance) (ALERTS{alertstate="firing"})
        eval_time: 90m
        exp_samples: [{ labels: '{instance="ill"}', value: 9 }, { labels: '{instance="lost"}', value: 1 }]
