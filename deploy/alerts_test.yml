# For `promtool test rules`. In each test, only the instance "failing" must raise the alert.
rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  - interval: 30s
    input_series:
      - {series: 'up{job="tickwire",instance="healthy"}', values: 1x20}
      - {series: 'up{job="tickwire",instance="failing"}', values: 0x20}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TickwireNodeDown",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="failing"}', value: 1}]
  - interval: 30s
    input_series:
      - {series: 'tickwire_unprotected_matches{instance="healthy"}', values: 0x20}
      - {series: 'tickwire_unprotected_matches{instance="failing"}', values: 1x20}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TickwireNoPromotableStandby",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="failing"}', value: 1}]
  - interval: 30s
    input_series:
      - {series: 'tickwire_events_total{kind="match_aborted",instance="healthy"}', values: 3x20}
      - {series: 'tickwire_events_total{kind="match_aborted",instance="failing"}', values: 0x8 1x12}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TickwireMatchAborted",alertstate="firing"})
        eval_time: 8m
        exp_samples: [{labels: '{instance="failing"}', value: 1}]
  - interval: 30s
    input_series:
      - {series: 'tickwire_events_total{kind="game_crashed",instance="healthy"}', values: 3x20}
      - {series: 'tickwire_events_total{kind="game_crashed",instance="failing"}', values: 0x8 1x12}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TickwireGameCrashed",alertstate="firing"})
        eval_time: 8m
        exp_samples: [{labels: '{instance="failing"}', value: 1}]
  - interval: 30s
    input_series:
      - {series: 'tickwire_events_total{kind="game_load_failed",instance="healthy"}', values: 3x20}
      - {series: 'tickwire_events_total{kind="game_load_failed",instance="failing"}', values: 0x8 1x12}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TickwireGameLoadFailed",alertstate="firing"})
        eval_time: 8m
        exp_samples: [{labels: '{instance="failing"}', value: 1}]
  - interval: 30s
    input_series:
      - {series: 'tickwire_events_total{kind="standby_diverged",instance="healthy"}', values: 3x20}
      - {series: 'tickwire_events_total{kind="standby_diverged",instance="failing"}', values: 0x8 1x12}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TickwireStandbyDiverged",alertstate="firing"})
        eval_time: 8m
        exp_samples: [{labels: '{instance="failing"}', value: 1}]
  - interval: 30s
    input_series:
      - {series: 'tickwire_events_total{kind="takeover_started",instance="healthy"}', values: 0x18 40x2}
      - {series: 'tickwire_events_total{kind="takeover_started",instance="failing"}', values: 0+1x20}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TickwireRepeatedTakeovers",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="failing"}', value: 1}]
  - interval: 30s
    input_series:
      - {series: 'tickwire_journal_healthy{instance="healthy"}', values: 1x20}
      - {series: 'tickwire_journal_healthy{instance="failing"}', values: 0x20}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TickwireJournalUnhealthy",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="failing"}', value: 1}]
  - interval: 30s
    input_series:
      - {series: 'tickwire_events_total{kind="archive_error",instance="healthy"}', values: 3x20}
      - {series: 'tickwire_events_total{kind="archive_error",instance="failing"}', values: 0x8 1x12}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TickwireArchiveError",alertstate="firing"})
        eval_time: 8m
        exp_samples: [{labels: '{instance="failing"}', value: 1}]
  - interval: 30s
    input_series:
      - {series: 'tickwire_events_total{kind="match_unresolved",instance="healthy"}', values: 3x20}
      - {series: 'tickwire_events_total{kind="match_unresolved",instance="failing"}', values: 0x8 1x12}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TickwireMatchUnresolved",alertstate="firing"})
        eval_time: 8m
        exp_samples: [{labels: '{instance="failing"}', value: 1}]
  - interval: 30s
    input_series:
      - {series: 'tickwire_events_total{kind="cluster_key_mismatch",instance="healthy"}', values: 3x20}
      - {series: 'tickwire_events_total{kind="cluster_key_mismatch",instance="failing"}', values: 0x8 1x12}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TickwireClusterKeyMismatch",alertstate="firing"})
        eval_time: 8m
        exp_samples: [{labels: '{instance="failing"}', value: 1}]
  - interval: 30s
    input_series:
      - {series: 'tickwire_outbox_pending_uploads{instance="healthy"}', values: 0x18 2x2}
      - {series: 'tickwire_outbox_pending_uploads{instance="failing"}', values: 1x20}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TickwireUploadsPending",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="failing"}', value: 1}]
  - interval: 30s
    input_series:
      - {series: 'tickwire_journal_commit_seconds_bucket{instance="healthy",le="0.025"}', values: 0+999x20}
      - {series: 'tickwire_journal_commit_seconds_bucket{instance="healthy",le="1"}', values: 0+1000x20}
      - {series: 'tickwire_journal_commit_seconds_bucket{instance="healthy",le="+Inf"}', values: 0+1000x20}
      - {series: 'tickwire_journal_commit_seconds_bucket{instance="failing",le="0.025"}', values: 0+900x20}
      - {series: 'tickwire_journal_commit_seconds_bucket{instance="failing",le="1"}', values: 0+1000x20}
      - {series: 'tickwire_journal_commit_seconds_bucket{instance="failing",le="+Inf"}', values: 0+1000x20}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TickwireJournalSlow",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="failing"}', value: 1}]
  - interval: 30s
    input_series:
      - {series: 'tickwire_store_requests_total{instance="healthy",outcome="answered"}', values: 0+9x20}
      - {series: 'tickwire_store_requests_total{instance="healthy",outcome="failed"}', values: 0+1x20}
      - {series: 'tickwire_store_requests_total{instance="failing",outcome="answered"}', values: 5x20}
      - {series: 'tickwire_store_requests_total{instance="failing",outcome="failed"}', values: 0+9x20}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TickwireStoreUnavailable",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="failing"}', value: 1}]
  - interval: 30s
    input_series:
      - {series: 'tickwire_snapshot_rate_limit_hertz{instance="healthy"}', values: 128x20}
      - {series: 'tickwire_snapshot_rate_limit_hertz{instance="failing"}', values: 20x20}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TickwireOverloaded",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="failing"}', value: 1}]
  - interval: 30s
    input_series:
      - {series: 'tickwire_tick_start_delay_seconds_bucket{instance="healthy",le="0.005"}', values: 0+999x20}
      - {series: 'tickwire_tick_start_delay_seconds_bucket{instance="healthy",le="1"}', values: 0+1000x20}
      - {series: 'tickwire_tick_start_delay_seconds_bucket{instance="healthy",le="+Inf"}', values: 0+1000x20}
      - {series: 'tickwire_tick_start_delay_seconds_bucket{instance="failing",le="0.005"}', values: 0+900x20}
      - {series: 'tickwire_tick_start_delay_seconds_bucket{instance="failing",le="1"}', values: 0+1000x20}
      - {series: 'tickwire_tick_start_delay_seconds_bucket{instance="failing",le="+Inf"}', values: 0+1000x20}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TickwireTicksLate",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="failing"}', value: 1}]
  - interval: 30s
    input_series:
      - {series: 'tickwire_worker_spare_capacity_ratio{instance="a"}', values: 0.6x6 0.1x14}
      - {series: 'tickwire_worker_spare_capacity_ratio{instance="b"}', values: 0x20}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TickwireCapacityLow",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{}', value: 1}]
      - expr: count by (instance) (ALERTS{alertname="TickwireCapacityLow",alertstate="firing"})
        eval_time: 6m
        exp_samples: []
  - interval: 30s
    input_series:
      - {series: 'tickwire_journal_restored_segments_total{instance="healthy"}', values: 3x20}
      - {series: 'tickwire_journal_restored_segments_total{instance="failing"}', values: 0x8 1x12}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TickwireJournalDeleted",alertstate="firing"})
        eval_time: 8m
        exp_samples: [{labels: '{instance="failing"}', value: 1}]
  - interval: 30s
    input_series:
      - {series: 'tickwire_events_total{kind="match_id_collision",instance="healthy"}', values: 3x20}
      - {series: 'tickwire_events_total{kind="match_id_collision",instance="failing"}', values: 0x8 1x12}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TickwireMatchIdCollision",alertstate="firing"})
        eval_time: 8m
        exp_samples: [{labels: '{instance="failing"}', value: 1}]
  - interval: 30s
    input_series:
      - {series: 'tickwire_matches_missing_voters{instance="healthy"}', values: 0x20}
      - {series: 'tickwire_matches_missing_voters{instance="failing"}', values: 1x20}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TickwireVotersMissing",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="failing"}', value: 1}]
  # After an outage of 10 minutes, the first samples already hold the events. "healthy" has counted
  # nothing since before the outage.
  - interval: 30s
    input_series:
      - {series: 'tickwire_events_total{kind="cluster_key_mismatch",instance="healthy"}', values: 3x20 _x20 3x10}
      - {series: 'tickwire_events_total{kind="cluster_key_mismatch",instance="failing"}', values: 0x20 _x20 1x30}
      - {series: 'tickwire_events_total{kind="match_aborted",instance="healthy"}', values: 3x20 _x20 3x10}
      - {series: 'tickwire_events_total{kind="match_aborted",instance="failing"}', values: 0x20 _x20 1x30}
      - {series: 'tickwire_events_total{kind="game_crashed",instance="healthy"}', values: 3x20 _x20 3x10}
      - {series: 'tickwire_events_total{kind="game_crashed",instance="failing"}', values: 0x20 _x20 1x30}
      - {series: 'tickwire_events_total{kind="game_load_failed",instance="healthy"}', values: 3x20 _x20 3x10}
      - {series: 'tickwire_events_total{kind="game_load_failed",instance="failing"}', values: 0x20 _x20 1x30}
      - {series: 'tickwire_events_total{kind="standby_diverged",instance="healthy"}', values: 3x20 _x20 3x10}
      - {series: 'tickwire_events_total{kind="standby_diverged",instance="failing"}', values: 0x20 _x20 1x30}
      - {series: 'tickwire_journal_restored_segments_total{instance="healthy"}', values: 3x20 _x20 3x10}
      - {series: 'tickwire_journal_restored_segments_total{instance="failing"}', values: 0x20 _x20 1x30}
      - {series: 'tickwire_events_total{kind="archive_error",instance="healthy"}', values: 3x20 _x20 3x10}
      - {series: 'tickwire_events_total{kind="archive_error",instance="failing"}', values: 0x20 _x20 1x30}
      - {series: 'tickwire_events_total{kind="match_unresolved",instance="healthy"}', values: 3x20 _x20 3x10}
      - {series: 'tickwire_events_total{kind="match_unresolved",instance="failing"}', values: 0x20 _x20 1x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing"})
        eval_time: 22m
        exp_samples: [{labels: '{instance="failing"}', value: 8}]
      - expr: count by (instance) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: []
  # "failing" restarts between two scrapes, and at once counts as many events as its last process.
  - interval: 30s
    input_series:
      - {series: 'tickwire_events_total{kind="match_aborted",instance="healthy"}', values: 0x30}
      - {series: 'tickwire_events_total{kind="match_aborted",instance="failing"}', values: 1x30}
      - {series: 'tickwire_uptime_seconds{instance="healthy"}', values: 900+30x20 10+30x10}
      - {series: 'tickwire_uptime_seconds{instance="failing"}', values: 900+30x20 10+30x10}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples: [{labels: '{instance="failing"}', value: 1}]
  - interval: 30s
    input_series:
      - {series: 'tickwire_replay_upload_lag_seconds{instance="healthy"}', values: 4x20}
      - {series: 'tickwire_replay_upload_lag_seconds{instance="failing"}', values: 0+30x20}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TickwireReplayUploadLagging",alertstate="firing"})
        eval_time: 8m
        exp_samples: [{labels: '{instance="failing"}', value: 1}]
  - interval: 30s
    input_series:
      - {series: 'tickwire_replay_losses_total{instance="healthy"}', values: 3x20}
      - {series: 'tickwire_replay_losses_total{instance="failing"}', values: 0x12 1x8}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TickwireReplayDataLost",alertstate="firing"})
        eval_time: 8m
        exp_samples: [{labels: '{instance="failing"}', value: 1}]
