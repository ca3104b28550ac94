rule_files:
  - ../../../../../deploy/alerts.yml

tests:
  - name: all is well
    interval: 1m
    input_series:
      - {series: 'up{job="tablestack",instance="a"}', values: '1x15'}
      - {series: 'up{job="tablestack",instance="b"}', values: '1x15'}
      - {series: 'tablestack_map_partitions{job="tablestack"}', values: '2x15'}
      - {series: 'tablestack_replica_leader{job="tablestack",partition="0"}', values: '1x15'}
      - {series: 'tablestack_replica_leader{job="tablestack",partition="1"}', values: '1x15'}
      - {series: 'tablestack_replica_lag_seconds{job="tablestack",partition="0"}', values: '0.2x15'}
      - {series: 'tablestack_replica_threads_silent{job="tablestack"}', values: '0x15'}
      - {series: 'tablestack_invariants_broken_total{job="tablestack",instance="a",partition="0"}', values: '1x3 stale'}
      - {series: 'tablestack_invariants_broken_total{job="tablestack",instance="b",partition="0"}', values: '_x4 1x11'}
      - {series: 'tablestack_lost_values{job="tablestack"}', values: '0x15'}
      - {series: 'tablestack_clock_skew_seconds{job="tablestack"}', values: '0x15'}
      - {series: 'tablestack_tunnels{job="tablestack"}', values: '0x15'}
      - {series: 'tablestack_map_partitions_lacking_copies{job="tablestack"}', values: '0x15'}
      - {series: 'tablestack_replica_term{job="tablestack",partition="0"}', values: '3x7 5x7'}
      - {series: 'tablestack_outbox_oldest_seconds{job="tablestack",partition="0"}', values: '0.1x15'}
      - {series: 'tablestack_fsync_seconds_bucket{job="tablestack",le="0.25"}', values: '0+1000x15'}
      - {series: 'tablestack_fsync_seconds_bucket{job="tablestack",le="1"}', values: '0+1000x15'}
      - {series: 'tablestack_fsync_seconds_bucket{job="tablestack",le="+Inf"}', values: '0+1000x15'}
      - {series: 'tablestack_memory_headroom_bytes{job="tablestack"}', values: '50x15'}
      - {series: 'tablestack_lost_pages{job="tablestack"}', values: '0x15'}
      - {series: 'tablestack_memory_limit_bytes{job="tablestack"}', values: '100x15'}
      - {series: 'tablestack_disk_free_bytes{job="tablestack"}', values: '90x15'}
      - {series: 'tablestack_disk_reserve_bytes{job="tablestack"}', values: '10x15'}
      - {series: 'tablestack_tasks_ready{job="tablestack",partition="0"}', values: '9x15'}
      - {series: 'tablestack_tasks_running{job="tablestack",partition="0"}', values: '4x15'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples: []

  - name: everything is wrong
    interval: 1m
    input_series:
      - {series: 'up{job="tablestack",instance="a"}', values: '1x15'}
      - {series: 'up{job="tablestack",instance="b"}', values: '0x15'}
      - {series: 'tablestack_map_partitions{job="tablestack"}', values: '2x15'}
      - {series: 'tablestack_replica_leader{job="tablestack",partition="0"}', values: '1x15'}
      - {series: 'tablestack_replica_leader{job="tablestack",partition="1"}', values: '0x15'}
      - {series: 'tablestack_replica_lag_seconds{job="tablestack",partition="0"}', values: '60x15'}
      - {series: 'tablestack_replica_threads_silent{job="tablestack"}', values: '1x15'}
      - {series: 'tablestack_invariants_broken_total{job="tablestack",instance="a",partition="0"}', values: '1x3 stale'}
      - {series: 'tablestack_invariants_broken_total{job="tablestack",instance="b",partition="0"}', values: '_x4 2x11'}
      - {series: 'tablestack_lost_values{job="tablestack"}', values: '2x15'}
      - {series: 'tablestack_submitters_lost{job="tablestack",partition="0"}', values: '1x15'}
      - {series: 'tablestack_holders_down{job="tablestack",partition="0"}', values: '1x15'}
      - {series: 'tablestack_clock_skew_seconds{job="tablestack"}', values: '5x15'}
      - {series: 'tablestack_tunnels{job="tablestack"}', values: '3x15'}
      - {series: 'tablestack_map_partitions_lacking_copies{job="tablestack"}', values: '1x15'}
      - {series: 'tablestack_replica_term{job="tablestack",partition="0"}', values: '0+2x15'}
      - {series: 'tablestack_outbox_oldest_seconds{job="tablestack",partition="0"}', values: '0+60x15'}
      - {series: 'tablestack_fsync_seconds_bucket{job="tablestack",le="0.25"}', values: '0+500x15'}
      - {series: 'tablestack_fsync_seconds_bucket{job="tablestack",le="1"}', values: '0+1000x15'}
      - {series: 'tablestack_fsync_seconds_bucket{job="tablestack",le="+Inf"}', values: '0+1000x15'}
      - {series: 'tablestack_memory_headroom_bytes{job="tablestack"}', values: '10x15'}
      - {series: 'tablestack_lost_pages{job="tablestack"}', values: '1x15'}
      - {series: 'tablestack_memory_limit_bytes{job="tablestack"}', values: '100x15'}
      - {series: 'tablestack_disk_free_bytes{job="tablestack"}', values: '15x15'}
      - {series: 'tablestack_disk_reserve_bytes{job="tablestack"}', values: '10x15'}
      - {series: 'tablestack_tasks_ready{job="tablestack",partition="0"}', values: '9x15'}
      - {series: 'tablestack_tasks_running{job="tablestack",partition="0"}', values: '0x15'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="TablestackStoreDown"}', value: 1}
          - {labels: '{alertname="TablestackPartitionDown"}', value: 1}
          - {labels: '{alertname="TablestackTooFewCopies"}', value: 1}
          - {labels: '{alertname="TablestackSubmitterLost"}', value: 1}
          - {labels: '{alertname="TablestackHolderDown"}', value: 1}
          - {labels: '{alertname="TablestackReplicaLags"}', value: 1}
          - {labels: '{alertname="TablestackInvariantBroken"}', value: 1}
          - {labels: '{alertname="TablestackDataLost"}', value: 1}
          - {labels: '{alertname="TablestackClockSkew"}', value: 1}
          - {labels: '{alertname="TablestackClientsCutFromStore"}', value: 1}
          - {labels: '{alertname="TablestackReplicaThreadSilent"}', value: 1}
          - {labels: '{alertname="TablestackElectionsRepeat"}', value: 1}
          - {labels: '{alertname="TablestackOutboxStuck"}', value: 1}
          - {labels: '{alertname="TablestackSlowDisk"}', value: 1}
          - {labels: '{alertname="TablestackMemoryLow"}', value: 1}
          - {labels: '{alertname="TablestackPagesLost"}', value: 1}
          - {labels: '{alertname="TablestackDiskLow"}', value: 1}
          - {labels: '{alertname="TablestackNothingStarts"}', value: 1}

  - name: history fills one disk within a week, and another within a year
    interval: 5m
    input_series:
      - {series: 'tablestack_disk_free_bytes{job="tablestack",instance="small"}', values: '2000-1x600'}
      - {series: 'tablestack_disk_free_bytes{job="tablestack",instance="large"}', values: '100000-1x600'}
      - {series: 'tablestack_disk_reserve_bytes{job="tablestack",instance="small"}', values: '10x600'}
      - {series: 'tablestack_disk_reserve_bytes{job="tablestack",instance="large"}', values: '10x600'}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing",instance!=""})
        eval_time: 26h
        exp_samples:
          - {labels: '{alertname="TablestackDiskFilling",instance="small"}', value: 1}

  - name: a volume has a lost block, and so is never whole
    interval: 1m
    input_series:
      - {series: 'tablestack_volumes_lost{job="tablestack",partition="1"}', values: '1x40'}
      - {series: 'tablestack_volumes_unsettled{job="tablestack",partition="1"}', values: '1x40'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples:
          - {labels: '{alertname="TablestackDataLost"}', value: 1}
          - {labels: '{alertname="TablestackVolumesLackCopies"}', value: 1}

  - name: no partition has a leader
    interval: 1m
    input_series:
      - {series: 'tablestack_map_partitions{job="tablestack"}', values: '2x15'}
      - {series: 'tablestack_replica_leader{job="tablestack",partition="0"}', values: '0x15'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="TablestackPartitionDown"}', value: 1}

  - name: no store answers
    interval: 1m
    input_series:
      - {series: 'up{job="tablestack"}', values: '0x15'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="TablestackStoreDown"}', value: 1}
          - {labels: '{alertname="TablestackClusterDown"}', value: 1}
