# docs/runbook.md has a section for each of these.
# Every coordinator reports the same market, hence `max` and `min`, and never `sum`.
groups:
  - name: coppice-network
    rules:
      - alert: CoppiceNoQuorum
        # A coordinator is ready only while a majority hears it, so one is enough to know.
        expr: |
          count(up{job="coppice-coordinator"}) unless count(coppice_ready == 1)
        for: 15s
        labels: { severity: page }
        annotations:
          summary: No coordinator is in touch with a majority, so nothing is being acknowledged.

      - alert: CoppiceMemberAway
        # Any one coordinator knows of every member, even of one that Prometheus does not scrape.
        expr: max by (member) (changes(coppice_member_readings[2m])) == 0
        for: 8m
        labels: { severity: page }
        annotations:
          summary: '{{ $labels.member }} has been away for ten minutes. A few reboots could now stop the network.'

      - alert: CoppiceNoProvers
        expr: max(coppice_provers) == 0 or on () min by (rollup) (coppice_lacks_provers) == 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: 'No prover can be offered a job{{ with $labels.rollup }} of {{ . }}{{ end }}.'

      - alert: CoppiceOutOfSpace
        expr: max(coppice_out_of_space) == 1
        for: 15s
        labels: { severity: page }
        annotations:
          summary: A majority is short of disk space, so new batches and paid orders are refused.

      - alert: CoppiceDeadlineAtRisk
        expr: |
          min by (rollup) (coppice_deadline_slack_seconds)
            < 0.2 * max by (rollup) (coppice_window_seconds)
        for: 10s
        labels: { severity: page }
        annotations:
          summary: '{{ $labels.rollup }} has under a fifth of its window to spare.'

      - alert: CoppiceBatchLate
        # After a long outage the counter may have risen before its first scrape, so `increase` sees
        # nothing. The time of the last late batch does not have that gap. The last part is for nodes of
        # release 0.1, which lack that time.
        expr: |
          max(increase(coppice_batches_total{change="late"}[5m])) > 0
            or abs(max(coppice_market_time_seconds) - max(coppice_last_late_time_seconds > 0)) < 300
            or max(coppice_batches_total{change="late"} > 0 unless coppice_batches_total offset 5m
              unless on (instance) coppice_last_late_time_seconds)
        labels: { severity: page }
        annotations:
          summary: A batch has missed its deadline. It goes on proving.

      - alert: CoppiceBatchFailing
        expr: max by (rollup) (coppice_failing_batches) > 0
        labels: { severity: page }
        annotations:
          summary: '{{ $labels.rollup }} has a job that no prover can prove. Only its operator can abandon it.'

      - alert: CoppiceBacklogFilling
        expr: |
          max by (rollup) (coppice_backlog) > 1
            and max by (rollup) (coppice_backlog / coppice_backlog_limit) >= 0.8
        for: 1m
        labels: { severity: warn }
        annotations:
          summary: '{{ $labels.rollup }} is near the backlog at which its batches are refused.'

      - alert: CoppiceFleetShort
        expr: |
          max(avg_over_time(coppice_busy_slots[10m]) / avg_over_time(coppice_slots[10m])) > 0.75
        for: 10m
        labels: { severity: warn }
        annotations:
          summary: The fleet is over three quarters busy, beyond which deadlines are not promised.

      - alert: CoppiceMarketTimeWrong
        # When all clocks are wrong together, no node shows a skew. Prometheus has a clock of its own.
        expr: |
          min(abs(coppice_market_time_seconds - timestamp(coppice_market_time_seconds))) > 10
        for: 1m
        labels: { severity: page }
        annotations:
          summary: The time by which deadlines are judged is over 10 s from that of Prometheus.

  - name: coppice-bridge
    rules:
      - alert: CoppiceBridgeContradicted
        expr: coppice_bridge_contradicted == 1
        labels: { severity: page }
        annotations:
          summary: '{{ $labels.instance }} finds a sheet on the bridge that its network never made, or has lost.'

      - alert: CoppiceBridgeFrozen
        expr: max(coppice_bridge_frozen) == 1
        labels: { severity: page }
        annotations:
          summary: The bridge is frozen, and the network has ended.

      - alert: CoppiceSheetOverdue
        expr: time() - max(coppice_bridge_sheet_time_seconds) > 4 * 3600
        for: 5m
        labels: { severity: page }
        annotations:
          summary: The bridge has had no sheet for four hours. At its timeout anybody can freeze it.

      - alert: CoppiceEthereumInTrouble
        expr: |
          coppice_ethereum_in_trouble == 1
            or time() - max by (member) (coppice_member_ethereum_time_seconds) > 3600
        for: 5m
        labels: { severity: warn }
        annotations:
          summary: '{{ or $labels.instance $labels.member }} cannot read Ethereum, or is an hour behind it.'

  - name: coppice-coordinator
    rules:
      - alert: CoppiceClockSkew
        expr: abs(coppice_clock_skew_seconds) > 1
        for: 1m
        labels: { severity: warn }
        annotations:
          summary: '{{ $labels.instance }} has a wall clock that is {{ $value }} s from the majority''s.'

      - alert: CoppiceFork
        expr: coppice_fork == 1
        labels: { severity: page }
        annotations:
          summary: '{{ $labels.instance }} has refused a fork: a peer contradicts committed history.'

      - alert: CoppiceAnchorStale
        expr: coppice_anchor < scalar(max(coppice_anchor))
        for: 5m
        labels: { severity: warn }
        annotations:
          summary: '{{ $labels.instance }} has not renewed its trust anchor since the members changed.'

      - alert: CoppiceDiskFilling
        expr: |
          coppice_disk_free_bytes < 0.1 * coppice_disk_size_bytes
            or (coppice_disk_free_bytes < 0.5 * coppice_disk_size_bytes
              and predict_linear(coppice_disk_free_bytes[1h], 24 * 3600) < 0)
        for: 1m
        labels: { severity: page }
        annotations:
          summary: '{{ $labels.instance }} has a tenth of its disk left, or will fill it within a day.'

      - alert: CoppiceDiskShort
        expr: coppice_disk_spare_bytes == 0 or increase(coppice_no_space_votes_total[5m]) > 0
        for: 1m
        labels: { severity: warn }
        annotations:
          summary: '{{ $labels.instance }} has no disk space for some or all new batches.'

      - alert: CoppiceCoordinatorDown
        expr: up{job="coppice-coordinator"} == 0 or coppice_ready == 0
        for: 1m
        labels: { severity: warn }
        annotations:
          summary: '{{ $labels.instance }} is not serving, so the network can bear one failure fewer.'

      - alert: CoppiceRepairStuck
        expr: coppice_repairing == 1
        for: 30m
        labels: { severity: warn }
        annotations:
          summary: '{{ $labels.instance }} still lacks some data. Do not wipe or remove another node.'

      - alert: CoppiceHistoryStoreInTrouble
        expr: >-
          coppice_history_store_in_trouble == 1
          or coppice_history_local_bytes > coppice_history_local_bound_bytes
          or delta(coppice_history_failed_checks[1h]) > 0
        for: 10m
        labels: { severity: warn }
        annotations:
          summary: '{{ $labels.instance }} cannot move old history to its store, or has found damage there. See `coppice status`.'

      - alert: CoppiceBackendOut
        expr: coppice_backends_out > 0
        for: 2m
        labels: { severity: warn }
        annotations:
          summary: '{{ $labels.instance }} cannot check some proof system. `coppice status` says why.'

      - alert: CoppiceLeaderFlapping
        expr: max(changes(coppice_term[10m])) > 3
        labels: { severity: warn }
        annotations:
          summary: There were more than three elections in ten minutes.

  - name: coppice-worker
    rules:
      - alert: CoppiceWorkerDown
        expr: up{job="coppice-worker"} == 0 or coppice_worker_linked == 0
        for: 1m
        labels: { severity: warn }
        annotations:
          summary: '{{ $labels.instance }} is down, or has no link to its coordinator.'

      - alert: CoppiceWorkerInTrouble
        expr: coppice_workers_in_trouble > 0
        for: 2m
        labels: { severity: warn }
        annotations:
          summary: 'A worker of {{ $labels.instance }} cannot do all its work. `coppice status` says why.'

      - alert: CoppiceWorkerCutOff
        expr: coppice_worker_unreachable_peers > 0
        for: 5m
        labels: { severity: warn }
        annotations:
          summary: '{{ $labels.instance }} cannot reach {{ $value }} other workers or coordinators.'

  - name: coppice-prover
    rules:
      - alert: CoppiceProverNotReady
        expr: up{job="coppice-prover"} == 0 or coppice_prover_ready == 0
        for: 5m
        labels: { severity: warn }
        annotations:
          summary: '{{ $labels.instance }} can be offered no job. Its /readyz says why.'

      - alert: CoppiceProverLosing
        expr: >-
          increase(coppice_prover_slashed_total[1h]) > increase(coppice_prover_rewards_total[1h])
          or increase(coppice_prover_lost_total[1h]) > increase(coppice_prover_earned_total[1h])
        labels: { severity: page }
        annotations:
          summary: '{{ $labels.instance }} has lost more than it earned in the last hour.'
