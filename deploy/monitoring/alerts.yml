# "critical" means that calls are failing, or soon will. Clusters that share a Prometheus are told
# apart by the label "namespace"; one cluster needs no such label.
groups:
  - name: leasehold-members
    rules:
      - alert: LeaseholdCallsFailing
        expr: |
          sum by (namespace) (rate(leasehold_outcomes_total{outcome=~"not_applied|unknown"}[2m]))
            > 0.01 * sum by (namespace) (rate(leasehold_outcomes_total[2m]))
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: Over 1% of the calls that leave the heap are not applied, or end as unknown.
          description: Run `leasehold status`. If all is well there, look for overload or a cut-off member.
      - alert: LeaseholdCallsSlow
        expr: |
          histogram_quantile(0.99, sum by (namespace, table, le)
            (rate(leasehold_calls_seconds_bucket{call!~"scan|keys"}[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The p99 of calls on {{ $labels.table }} is over 250 ms.
          description: Look at `leasehold hot-keys`, at the store's disks, and at the members' CPU.
      - alert: LeaseholdFunctionFailing
        expr: sum by (namespace, table, call, procedure) (increase(leasehold_outcomes_total{outcome="failed"}[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: Writes to {{ $labels.table }} ({{ $labels.call }} {{ $labels.procedure }}) throw, or make a value that cannot be stored.
          description: They changed nothing. The caller's exception has the cause.
      - alert: LeaseholdValueUndecodable
        expr: increase(leasehold_undecodable_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} read a value that it cannot decode."
          description: The exception names the key. Roll the build back, or mend the value with `leasehold put`.
      - alert: LeaseholdValueUnwritable
        expr: increase(leasehold_unwritable_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refused to write a value."
          description: Its log names the key. For a field that its build lacks, bring the newer build back, or run `leasehold schema --retire`.
      - alert: LeaseholdTimersFailing
        # A timer that keeps failing is tried every 5 minutes. One bad moment does not last so long.
        expr: sum by (namespace) (increase(leasehold_timers_failed_total[7m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Timers keep failing.
          description: "`leasehold timers --failing` lists them, with their errors."
      - alert: LeaseholdSentCommandRefused
        expr: sum by (namespace) (increase(leasehold_timers_refused_total[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: A sent command has refused, so what it carries was not delivered.
          description: "`leasehold timers --failing` lists it until you cancel it."
      - alert: LeaseholdStoreStalled
        expr: max by (namespace) (leasehold_store_stall_millis) > 10000
        labels: {severity: critical}
        annotations:
          summary: The store has left a member's calls unanswered for over 10 s.
          description: Run `leasehold status`. The member's log names a key that waits.
      - alert: LeaseholdMemberWithoutLease
        expr: leasehold_ready == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no lease."
          description: It cannot reach the coordinator, or the coordinator has no leader.
      - alert: LeaseholdMemberLosingLeases
        expr: increase(leasehold_expiries_total[30m]) > 1.5
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has lost its lease more than once in 30 minutes."
          description: Look for long pauses of its collector, a CPU limit or a bad link.

  - name: leasehold-servers
    rules:
      - alert: LeaseholdServerDown
        expr: up{job="leasehold-servers"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          description: Its groups have less room for a failure. Restart no other server until it is back.
      - alert: LeaseholdGroupWithoutLeader
        expr: max by (namespace, group) (leasehold_replica_leader) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.group }} has no leader."
          description: Run `leasehold status`, and bring back the replicas that it lacks.
      - alert: LeaseholdReplicaNotReady
        expr: leasehold_replica_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not caught up with {{ $labels.group }}."
          description: Its /ready gives the reason.
      - alert: LeaseholdFrequentElections
        expr: max by (namespace, group) (changes(leasehold_replica_term[15m])) > 5
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.group }} keeps changing its leader."
          description: Look for a slow disk, a CPU limit or a bad link among its servers.
      - alert: LeaseholdShardOverloaded
        expr: sum by (namespace, group) (rate(leasehold_store_busy_total[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.group }} is turning requests away."
          description: Give it faster disks, or run `leasehold add-shard`.
      - alert: LeaseholdDirectoryFull
        expr: max by (namespace, group) (leasehold_directory_full_percent) >= 75
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.group }} is near the 80% at which it takes keys from their owners."
          description: Give the coordinators more heap.
      - alert: LeaseholdDiskFilling
        expr: leasehold_disk_free_bytes < 2^30 or predict_linear(leasehold_disk_free_bytes[1h], 4 * 3600) < 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has under 1 GiB of disk left, or will fill it within 4 hours."
          description: A full disk stops the server.
      - alert: LeaseholdCertificateExpiring
        expr: leasehold_certificate_seconds_left < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: The certificate of {{ $labels.instance }} expires within 14 days.
          description: Replace its files. Servers and members need no restart.

  - name: leasehold-postgres
    rules:
      - alert: LeaseholdGatewayNotReady
        expr: leasehold_gateway_ready == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The database does not answer the gateway {{ $labels.instance }}.
          description: The gateway's log has the reason.
      - alert: LeaseholdDatabaseSilent
        # The time is zero on the bundled store. With no member, perhaps nobody asks the database.
        expr: |
          min by (namespace) (timestamp(leasehold_external_store_answered_seconds)
              - (leasehold_external_store_answered_seconds > 0)) > 10
            and max by (namespace) (leasehold_members) > 0
        labels: {severity: critical}
        annotations:
          summary: PostgreSQL has answered nobody for over 10 s.
          description: No write can commit until it does.
