# Prometheus alert rules. docs/runbook.md has an entry for each; alerts_test.yml tests them.
groups:
  - name: tickwire
    rules:
      # increase() misses what a node counts before its first scrape, or while it cannot be scraped.
      # These select the counters above 0 that differ from their last sample of 5 minutes ago or
      # earlier, or whose node has started since then.
      - record: tickwire:events_after_gap
        expr: >-
          tickwire_events_total > 0 unless (
            tickwire_events_total == last_over_time(tickwire_events_total[1h] offset 5m)
            unless on (job, instance) tickwire_uptime_seconds < 300)
      - record: tickwire:restored_segments_after_gap
        expr: >-
          tickwire_journal_restored_segments_total > 0 unless (
            tickwire_journal_restored_segments_total
            == last_over_time(tickwire_journal_restored_segments_total[1h] offset 5m)
            unless on (job, instance) tickwire_uptime_seconds < 300)
      - alert: TickwireNodeDown
        expr: up{job="tickwire"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Prometheus cannot scrape the node.
      - alert: TickwireClusterKeyMismatch
        expr: >-
          increase(tickwire_events_total{kind="cluster_key_mismatch"}[5m]) > 0
          or tickwire:events_after_gap{kind="cluster_key_mismatch"}
        labels: {severity: critical}
        annotations:
          summary: The node has other cluster keys than its peers.
      - alert: TickwireNoPromotableStandby
        expr: sum by (instance) (tickwire_unprotected_matches) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: A match would not survive the loss of this node.
      - alert: TickwireMatchAborted
        expr: >-
          increase(tickwire_events_total{kind="match_aborted"}[5m]) > 0
          or tickwire:events_after_gap{kind="match_aborted"}
        labels: {severity: critical}
        annotations:
          summary: A match was aborted.
      - alert: TickwireGameCrashed
        expr: >-
          increase(tickwire_events_total{kind="game_crashed"}[5m]) > 0
          or tickwire:events_after_gap{kind="game_crashed"}
        labels: {severity: critical}
        annotations:
          summary: The process of a game crashed, or did not return from a tick.
      - alert: TickwireGameLoadFailed
        expr: >-
          increase(tickwire_events_total{kind="game_load_failed"}[5m]) > 0
          or tickwire:events_after_gap{kind="game_load_failed"}
        labels: {severity: warning}
        annotations:
          summary: The game failed to load its level on this node.
      - alert: TickwireStandbyDiverged
        expr: >-
          increase(tickwire_events_total{kind="standby_diverged"}[5m]) > 0
          or tickwire:events_after_gap{kind="standby_diverged"}
        labels: {severity: critical}
        annotations:
          summary: A standby's state differed from its primary's.
      - alert: TickwireRepeatedTakeovers
        expr: increase(tickwire_events_total{kind="takeover_started"}[1m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Standbys have started takeovers for five minutes.
      - alert: TickwireJournalUnhealthy
        expr: tickwire_journal_healthy == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Journal writes fail or hang, or the disk is short of space.
      - alert: TickwireJournalDeleted
        expr: >-
          increase(tickwire_journal_restored_segments_total[5m]) > 0
          or tickwire:restored_segments_after_gap
        labels: {severity: critical}
        annotations:
          summary: Something has deleted files in the node's data directory.
      - alert: TickwireArchiveError
        expr: >-
          increase(tickwire_events_total{kind="archive_error"}[5m]) > 0
          or tickwire:events_after_gap{kind="archive_error"}
        labels: {severity: critical}
        annotations:
          summary: The events or the result of a finished match could not be stored or read.
      - alert: TickwireMatchUnresolved
        expr: >-
          increase(tickwire_events_total{kind="match_unresolved"}[5m]) > 0
          or tickwire:events_after_gap{kind="match_unresolved"}
        labels: {severity: critical}
        annotations:
          summary: A match has lost the majority of its voters.
      - alert: TickwireVotersMissing
        expr: sum by (instance) (tickwire_matches_missing_voters) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A match has fewer voters than the cluster's machines allow.
      - alert: TickwireMatchIdCollision
        expr: >-
          increase(tickwire_events_total{kind="match_id_collision"}[5m]) > 0
          or tickwire:events_after_gap{kind="match_id_collision"}
        labels: {severity: critical}
        annotations:
          summary: Two matches have the same id, so the store has lost commits.
      - alert: TickwireUploadsPending
        expr: tickwire_outbox_pending_uploads > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Results of finished matches have not reached the store.
      - alert: TickwireJournalSlow
        expr: histogram_quantile(0.99, rate(tickwire_journal_commit_seconds_bucket[2m])) > 0.025
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Over 1% of journal commits take more than 25 ms.
      - alert: TickwireStoreUnavailable
        expr: >-
          sum by (instance) (rate(tickwire_store_requests_total{outcome="failed"}[2m]))
          / sum by (instance) (rate(tickwire_store_requests_total[2m])) > 0.5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Most requests to the store fail, so results and creations with a chosen id wait.
      - alert: TickwireOverloaded
        expr: min by (instance) (tickwire_snapshot_rate_limit_hertz) < 60
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The node has lowered its snapshot rate.
      - alert: TickwireTicksLate
        expr: histogram_quantile(0.99, rate(tickwire_tick_start_delay_seconds_bucket[2m])) > 0.005
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Over 1% of ticks start more than 5 ms late.
      - alert: TickwireCapacityLow
        expr: avg(tickwire_worker_spare_capacity_ratio) < 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The fleet has less than 10% spare capacity.
      - alert: TickwireReplayUploadLagging
        expr: tickwire_replay_upload_lag_seconds > 300
        labels: {severity: warning}
        annotations:
          summary: Logs of matches have awaited their upload for over five minutes.
      - alert: TickwireReplayDataLost
        expr: increase(tickwire_replay_losses_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: A part of the journal was deleted or damaged before its upload.
