# For `promtool test rules`. In each story nothing fires at minute 30, in spite of whatever harmless
# has happened by then, and one alert does later.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'leasehold_outcomes_total{outcome="ok"}', values: 0+6000x60}
      - {series: 'leasehold_outcomes_total{outcome="refused"}', values: 0+3000x60}
      - {series: 'leasehold_outcomes_total{outcome="unknown"}', values: 0+10x30 600+300x29}
    promql_expr_test:
      - {eval_time: 30m, expr: 'ALERTS{alertstate="firing"}'}
      - eval_time: 35m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="LeaseholdCallsFailing"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'leasehold_calls_seconds_bucket{call="put",le="0.25"}', values: 0+1000x30 30900+900x29}
      - {series: 'leasehold_calls_seconds_bucket{call="put",le="1.0"}', values: 0+1000x60}
      - {series: 'leasehold_calls_seconds_bucket{call="put",le="+Inf"}', values: 0+1000x60}
    promql_expr_test:
      - {eval_time: 30m, expr: 'ALERTS{alertstate="firing"}'}
      - eval_time: 45m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="LeaseholdCallsSlow"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'leasehold_outcomes_total{outcome="refused"}', values: 0+5x60}
      - {series: 'leasehold_outcomes_total{outcome="failed"}', values: 0x30 1x29}
    promql_expr_test:
      - {eval_time: 30m, expr: 'ALERTS{alertstate="firing"}'}
      - eval_time: 32m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="LeaseholdFunctionFailing"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'leasehold_undecodable_total', values: 4x30 5x29}
    promql_expr_test:
      - {eval_time: 30m, expr: 'ALERTS{alertstate="firing"}'}
      - eval_time: 32m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="LeaseholdValueUndecodable"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'leasehold_unwritable_total', values: 4x30 5x29}
    promql_expr_test:
      - {eval_time: 30m, expr: 'ALERTS{alertstate="firing"}'}
      - eval_time: 32m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="LeaseholdValueUnwritable"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'leasehold_timers_failed_total', values: 4x5 5x24 6+1x28}
    promql_expr_test:
      - {eval_time: 17m, expr: 'ALERTS{alertstate="firing"}'}
      - eval_time: 45m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="LeaseholdTimersFailing"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'leasehold_timers_refused_total', values: 0x30 1x29}
    promql_expr_test:
      - {eval_time: 30m, expr: 'ALERTS{alertstate="firing"}'}
      - eval_time: 32m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="LeaseholdSentCommandRefused"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'leasehold_store_stall_millis', values: 2000x30 15000x29}
    promql_expr_test:
      - {eval_time: 30m, expr: 'ALERTS{alertstate="firing"}'}
      - eval_time: 31m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="LeaseholdStoreStalled"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'leasehold_ready', values: 1x29 0x30}
    promql_expr_test:
      - {eval_time: 30m, expr: 'ALERTS{alertstate="firing"}'}
      - eval_time: 31m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="LeaseholdMemberWithoutLease"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'leasehold_expiries_total', values: 0x10 1x19 2x29}
    promql_expr_test:
      - {eval_time: 30m, expr: 'ALERTS{alertstate="firing"}'}
      - eval_time: 32m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="LeaseholdMemberLosingLeases"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'up{job="leasehold-servers"}', values: 1x27 0x32}
      - {series: 'up{job="other"}', values: 0x60}
    promql_expr_test:
      - {eval_time: 30m, expr: 'ALERTS{alertstate="firing"}'}
      - eval_time: 34m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="LeaseholdServerDown"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'leasehold_replica_leader{instance="a"}', values: 0x60}
      - {series: 'leasehold_replica_leader{instance="b"}', values: 1x29 0x30}
    promql_expr_test:
      - {eval_time: 30m, expr: 'ALERTS{alertstate="firing"}'}
      - eval_time: 31m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="LeaseholdGroupWithoutLeader"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'leasehold_replica_ready', values: 1x24 0x35}
    promql_expr_test:
      - {eval_time: 30m, expr: 'ALERTS{alertstate="firing"}'}
      - eval_time: 36m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="LeaseholdReplicaNotReady"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'leasehold_replica_term', values: 1x20 2 3 4x7 5+1x29}
    promql_expr_test:
      - {eval_time: 30m, expr: 'ALERTS{alertstate="firing"}'}
      - eval_time: 37m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="LeaseholdFrequentElections"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'leasehold_store_busy_total', values: 0x28 9+9x31}
    promql_expr_test:
      - {eval_time: 30m, expr: 'ALERTS{alertstate="firing"}'}
      - eval_time: 37m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="LeaseholdShardOverloaded"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'leasehold_directory_full_percent', values: 50+1x60}
    promql_expr_test:
      - {eval_time: 30m, expr: 'ALERTS{alertstate="firing"}'}
      - eval_time: 36m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="LeaseholdDirectoryFull"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'leasehold_disk_free_bytes', values: 9e9x30 8.8e9-2e8x29}
    promql_expr_test:
      - {eval_time: 30m, expr: 'ALERTS{alertstate="firing"}'}
      - eval_time: 60m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="LeaseholdDiskFilling"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'leasehold_certificate_seconds_left', values: 1211460-60x60}
    promql_expr_test:
      - {eval_time: 30m, expr: 'ALERTS{alertstate="firing"}'}
      - eval_time: 33m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="LeaseholdCertificateExpiring"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'leasehold_gateway_ready', values: 1x29 0x30}
    promql_expr_test:
      - {eval_time: 30m, expr: 'ALERTS{alertstate="firing"}'}
      - eval_time: 31m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="LeaseholdGatewayNotReady"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'leasehold_external_store_answered_seconds{namespace="postgres"}', values: 0+60x30 1800x29}
      - {series: 'leasehold_members{namespace="postgres"}', values: 3x60}
      - {series: 'leasehold_external_store_answered_seconds{namespace="bundled"}', values: 0x60}
      - {series: 'leasehold_members{namespace="bundled"}', values: 3x60}
    promql_expr_test:
      - {eval_time: 30m, expr: 'ALERTS{alertstate="firing"}'}
      - eval_time: 31m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="LeaseholdDatabaseSilent"}', value: 1}]
