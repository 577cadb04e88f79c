# For a rollup's operator. These read only the metrics of `coppice rollup monitor`.
# docs/guides/operator.md says what to do about each.
groups:
  - name: coppice-rollup
    rules:
      - alert: CoppiceRollupUnreadable
        expr: up{job="coppice-rollup"} == 0 or coppice_rollup_readable == 0 or coppice_rollup_may_miss_late == 1 or coppice_rollup_lacks_history == 1 unless coppice_rollup_funded_batches
        for: 1m
        labels: { severity: page }
        annotations:
          summary: '{{ $labels.instance }} is down, or cannot read its rollup. Its /readyz says why.'

      - alert: CoppiceRollupFailing
        expr: coppice_rollup_failing_batches > 0
        labels: { severity: page }
        annotations:
          summary: '{{ $labels.rollup }} has a job that no prover can prove.'

      - alert: CoppiceRollupLate
        expr: coppice_rollup_late_batches > 0
        labels: { severity: page }
        annotations:
          summary: '{{ $labels.rollup }} has missed a deadline.'

      - alert: CoppiceRollupAtRisk
        expr: coppice_rollup_at_risk_batches > 0
        for: 30s
        labels: { severity: warn }
        annotations:
          summary: '{{ $labels.rollup }} has a batch that is not expected by its deadline.'

      - alert: CoppiceRollupBacklogFilling
        expr: coppice_rollup_backlog > 1 and coppice_rollup_backlog >= 0.8 * coppice_rollup_backlog_limit
        for: 1m
        labels: { severity: warn }
        annotations:
          summary: '{{ $labels.rollup }} is near the backlog at which its batches are refused.'

      - alert: CoppiceRollupLowBalance
        expr: coppice_rollup_funded_batches < 10
        for: 1m
        labels: { severity: page }
        annotations:
          summary: 'The operator of {{ $labels.rollup }} can pay for only {{ $value }} more batches.'

      - alert: CoppiceRollupIdle
        # Set this to a few times the interval between your batches.
        expr: time() - coppice_rollup_last_accepted_time_seconds > 3600
        labels: { severity: warn }
        annotations:
          summary: '{{ $labels.rollup }} has had no batch accepted for an hour.'
