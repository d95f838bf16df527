# Example Prometheus alerts. They expect every node to be scraped under job="kestrel", with a
# region label on each target.
groups:
  - name: kestrel
    rules:
      - alert: KestrelGroupWithoutLeader
        expr: kestrel_group_children_leaderless > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} groups under {{ $labels.group }} have no leader. If they are cells, their records cannot be written. Run kestrel status."

      - alert: KestrelReplicaWithoutLeader
        expr: sum by (region) (kestrel_replicas_leaderless) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} replicas in {{ $labels.region }} hear no leader: their groups have no majority, or their sites are cut off."

      - alert: KestrelNoVoterToSpare
        expr: min by (group) (kestrel_group_slack) < 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.group }} stops if it loses one more voter, and has not been repaired. Reboot nothing."

      - alert: KestrelVoterNotReplaced
        expr: max by (group) (kestrel_group_absent_voters) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.group }} lacks a voter: its parent is down, or no site can take the seat."

      - alert: KestrelReplicasDiffer
        expr: kestrel_replicas_differing + kestrel_replicas_set_aside > 0
        labels: {severity: warning}
        annotations:
          summary: "A replica on {{ $labels.instance }} differs from its group, or was set aside for that. Run kestrel status."

      - alert: KestrelRecordsWithoutHeir
        expr: max by (group) (kestrel_cell_orphans) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} records of {{ $labels.group }} have no owner. Run kestrel status for the cause."

      - alert: KestrelHomeFrozen
        expr: max by (group) (kestrel_cell_frozen_homes) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A home is stuck on its way out of {{ $labels.group }}, and is not served. Its target cell needs a majority."

      - alert: KestrelDiskNearReserve
        expr: kestrel_disk_free_bytes < 1.5 * kestrel_disk_reserve_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is close to its reserve. Add space, or delete records."

      - alert: KestrelDiskRefusesGrowth
        expr: kestrel_disk_free_bytes < kestrel_disk_reserve_bytes
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} has reached its reserve, so its cells refuse growth. Add space, or delete records."

      - alert: KestrelKeysFillMemory
        expr: kestrel_keys_bytes > 0.8 * kestrel_keys_limit_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has memory for few more records, and its cells will then refuse new ones."

      - alert: KestrelFailover
        # The series follows the cell's leader, so it is compared across nodes.
        expr: >-
          max by (group) (kestrel_cell_failover_records_total)
          - max by (group) (kestrel_cell_failover_records_total offset 5m) > 0
        labels: {severity: info}
        annotations:
          summary: "{{ $value }} records of {{ $labels.group }} lost their owner in the last five minutes."

      - alert: KestrelRegionDark
        expr: max by (region) (up{job="kestrel"}) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No node of {{ $labels.region }} answers."

      - alert: KestrelSearchIncomplete
        expr: >-
          sum(rate(kestrel_search_queries_total{outcome="incomplete"}[5m]))
          / sum(rate(kestrel_search_queries_total[5m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of searches miss some sites."

      - alert: KestrelQuotaNearlyFull
        expr: max by (prefix) (kestrel_quota_used_ratio) > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A home uses {{ $value | humanizePercentage }} of the quota of {{ $labels.prefix }}."

      - alert: KestrelCertificateExpires
        expr: kestrel_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A certificate on {{ $labels.instance }} expires within 30 days."
