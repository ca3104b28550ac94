# Prometheus's alerts. `page` means that work has stopped, or soon will; `ticket` can wait for the morning.

groups:
  - name: tablestack
    rules:
      - alert: TablestackStoreDown
        expr: up{job=~"tablestack.*"} == 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Its partitions go on while the others are up; restart it."

      - alert: TablestackClusterDown
        expr: max by (job) (up{job=~"tablestack.*"}) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No store answers."

      - alert: TablestackPartitionDown
        expr: |
          max by (job) (tablestack_map_partitions) - (
            count by (job) (max by (job, partition) (tablestack_replica_leader) == 1)
            or 0 * max by (job) (tablestack_map_partitions)
          ) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} partitions have no leader. `tablestack status` names them, and says why."

      - alert: TablestackTooFewCopies
        expr: max by (job) (tablestack_map_partitions_lacking_copies) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} partitions have too few replicas, so one more lost disk may lose data. Join stores."

      - alert: TablestackHolderDown
        expr: max by (job) (tablestack_holders_down) > 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} holders do not answer. The table `holders` names them; restart or remove them."

      - alert: TablestackVolumesLackCopies
        expr: sum by (job) (tablestack_volumes_unsettled) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} volumes lack a copy, or are still moving. Look for full or missing holders in the table `holders`."

      - alert: TablestackReplicaLags
        expr: tablestack_replica_lag_seconds > 30
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Partition {{ $labels.partition }} is behind on {{ $labels.instance }}. Look at its disk and its link."

      - alert: TablestackReplicaDiverged
        expr: increase(tablestack_divergences_total[1h]) > 0
        labels: {severity: page}
        annotations:
          summary: "A replica on {{ $labels.instance }} differed from its leader, and takes the leader's tables. Either may have been wrong: verify recent jobs, test both stores' memory, and report it."

      - alert: TablestackInvariantBroken
        # Only the leader reports this count, so the stores' series are joined before they are compared.
        expr: increase((max by (job, partition) (tablestack_invariants_broken_total))[1h:1m]) > 0
        labels: {severity: page}
        annotations:
          summary: "A bug has broken an invariant in partition {{ $labels.partition }}. The table `events` says which. Verify recent jobs, and report it."

      - alert: TablestackDataLost
        expr: max by (job) (tablestack_lost_values) > 0 or max by (job) (tablestack_volumes_lost) > 0
        labels: {severity: page}
        annotations:
          summary: "Some files or messages are damaged on every store. `tablestack status` names the files; write them again, or remove them."

      - alert: TablestackClockSkew
        expr: tablestack_clock_skew_seconds >= 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The wall clock of {{ $labels.instance }} is {{ $value }} s from the cluster's. `tablestack status` says which is wrong."

      - alert: TablestackClientsCutFromStore
        expr: tablestack_tunnels > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Workers or clients reach some store only through {{ $labels.instance }}, whose log names them. Mend the network between them."

      - alert: TablestackReplicaThreadSilent
        expr: tablestack_replica_threads_silent > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "A thread of {{ $labels.instance }} is still recovering, or is stuck. Read its log."

      - alert: TablestackElectionsRepeat
        expr: max by (job, partition) (delta(tablestack_replica_term[10m])) > 10
        labels: {severity: ticket}
        annotations:
          summary: "Partition {{ $labels.partition }} keeps changing its leader. Look for a slow or flapping store."

      - alert: TablestackOutboxStuck
        expr: tablestack_outbox_oldest_seconds > 30
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Partition {{ $labels.partition }} cannot deliver to another. The table `streams` says which."

      - alert: TablestackSlowDisk
        expr: histogram_quantile(0.99, rate(tablestack_fsync_seconds_bucket[5m])) > 0.25
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} takes over 250 ms for one sync in a hundred."

      - alert: TablestackMemoryLow
        expr: tablestack_memory_headroom_bytes < 0.15 * tablestack_memory_limit_bytes
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} will soon refuse new work, and has no rows left to evict. Submit less at once, or add memory or stores."

      - alert: TablestackPagesLost
        expr: tablestack_lost_pages > 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has damaged rows that no other replica has sent. Bring back the stores that are down."

      - alert: TablestackDiskFilling
        expr: predict_linear(tablestack_disk_free_bytes[3d], 7 * 86400) < tablestack_disk_reserve_bytes
        for: 1d
        labels: {severity: ticket}
        annotations:
          summary: "At the pace of the last three days, {{ $labels.instance }} fills its disk within a week. Remove old jobs and files, or add stores."

      - alert: TablestackDiskLow
        expr: tablestack_disk_free_bytes < 2 * tablestack_disk_reserve_bytes
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} will soon refuse new work. Delete files, or add stores."

      - alert: TablestackSubmitterLost
        expr: max by (job) (tablestack_submitters_lost) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} jobs cannot end, since their submitters have died. `tablestack status` names them; resume each with `tablestack submit FILE --name JOB`."

      - alert: TablestackNothingStarts
        expr: sum by (job) (tablestack_tasks_ready) > 0 and sum by (job) (tablestack_tasks_running) == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Tasks are ready, and none runs. `waits_for` in the table `tasks` says why."
