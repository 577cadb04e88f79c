# For a bridge's guardian and its relays, and for a rollup's settler. These read only the metrics of
# `coppice bridge watch`, `coppice bridge relay` and `coppice rollup settle`, so they need no honest coordinator.
groups:
  - name: coppice-watcher
    rules:
      - alert: CoppiceFalseSheet
        expr: coppice_watcher_false_sheet == 1 unless coppice_watcher_frozen == 1
        labels: { severity: page }
        annotations:
          summary: '{{ $labels.instance }} has found a false balance sheet. Freeze the bridge within its dispute period.'

      # No minority's fault raises this. A node that starts may lack the sheet for some seconds.
      - alert: CoppiceUnseenSheet
        expr: coppice_watcher_unseen_sheet == 1 unless coppice_watcher_frozen == 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: No running member has seen the latest balance sheet. Freeze the bridge within its dispute period, unless its signers return and every member vouches.

      # Thieves who hold a majority may vouch for their own sheet, and shut the honest members out. That
      # looks exactly like a minority that is cut off.
      - alert: CoppiceSheetNotVouched
        expr: |
          (coppice_watcher_vouching_members < coppice_watcher_members or coppice_watcher_knows_committee == 0)
            unless coppice_watcher_frozen == 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: A member does not vouch for the latest balance sheet. Ask its operator whether it is only down, and see that it vouches within the dispute period.

      - alert: CoppiceWatcherBlind
        expr: up{job="coppice-watcher"} == 0 or coppice_watcher_working == 0 or coppice_watcher_block_age_seconds > 600
        for: 5m
        labels: { severity: page }
        annotations:
          summary: '{{ $labels.instance }} is down, or its Ethereum node fails or lags. Its /readyz says why.'

      - alert: CoppiceBridgeTimingOut
        expr: coppice_watcher_sheet_age_seconds > coppice_watcher_timeout_seconds / 2 unless coppice_watcher_frozen == 1
        labels: { severity: page }
        annotations:
          summary: The bridge has had no sheet for half of its timeout, after which anybody can freeze it.

      - alert: CoppiceBridgeFilling
        expr: coppice_watcher_cap_used_ratio > 0.9
        labels: { severity: warn }
        annotations:
          summary: The bridge is near its cap, above which provers cannot add to their stake. The guardian can raise it.

  - name: coppice-posters
    rules:
      - alert: CoppiceRelayStuck
        expr: up{job="coppice-relay"} == 0 or coppice_relay_working == 0 or coppice_relay_behind == 1
        for: 30m
        labels: { severity: page }
        annotations:
          summary: '{{ $labels.instance }} is down, or cannot post a balance sheet. Its log says why.'

      - alert: CoppiceRelayLowOnEther
        expr: predict_linear(coppice_relay_ether[1d], 3 * 86400) < 0
        for: 1h
        labels: { severity: warn }
        annotations:
          summary: '{{ $labels.instance }} will have no ether for gas in three days.'

      # Batches wait all the time for Ethereum's finality, so only a count that never falls is a sign.
      - alert: CoppiceSettlerStuck
        expr: |
          up{job="coppice-settler"} == 0 or coppice_settler_working == 0
            or (coppice_settler_waiting_batches > 0 and resets(coppice_settler_waiting_batches[15m]) == 0)
        for: 30m
        labels: { severity: page }
        annotations:
          summary: '{{ $labels.instance }} is down, or its batches do not settle. Its log says why.'
