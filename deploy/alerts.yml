# Prometheus alert rules for Headroom. Scrape every edge's /metrics as the job "headroom".
# docs/operating/monitoring.md says what to do about each alert.
groups:
  - name: headroom-edges
    rules:
      - alert: HeadroomEdgeDown
        expr: up{job="headroom"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          runbook: docs/operating/incidents/dead-edge.md
          summary: "{{ $labels.instance }} does not answer. If it is an edge with no standby, its callers cannot reserve."

      - alert: HeadroomEdgeNotReady
        expr: headroom_ready == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          runbook: docs/operating/monitoring.md
          summary: "{{ $labels.instance }} has not checked in with all of its stewards."

      - alert: HeadroomEdgeWaitsForHome
        expr: headroom_admits_nothing{cause="home"} == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          runbook: docs/operating/incidents/no-leader.md
          summary: "{{ $labels.instance }} admits nothing until it reaches a majority of its home steward. Power up or reconnect the members."

      - alert: HeadroomEdgeWaitsForBackup
        expr: headroom_admits_nothing{cause="backups"} == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          runbook: docs/operating/incidents/waiting-for-a-backup.md
          summary: "{{ $labels.instance }} admits nothing until one of its backups answers. Start the backup that 'headroom status' names."

      - alert: HeadroomEdgeFencedIn
        expr: headroom_admits_nothing{cause="fence"} == 1
        labels: {severity: critical}
        annotations:
          runbook: docs/operating/incidents/fenced-edge.md
          summary: "{{ $labels.instance }} admits nothing new while its old quota is fenced. Check its traffic, and then run 'headroom fence end'."

      - alert: HeadroomDiskStalled
        expr: headroom_disk_stalled == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          runbook: docs/operating/incidents/full-disk.md
          summary: "{{ $labels.instance }} admits nothing new: its disk is not saving, or its log has filled the disk."

      - alert: HeadroomLogFull
        expr: headroom_log_full == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          runbook: docs/operating/incidents/full-disk.md
          summary: "{{ $labels.instance }} admits nothing new: its log has reached copy_size. Raise that."

      - alert: HeadroomMemoryFull
        expr: headroom_admits_nothing{cause="memory"} == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          runbook: docs/operating/monitoring.md
          summary: "{{ $labels.instance }} admits nothing new: its memory is full. Give it more."

      - alert: HeadroomEdgeHasNoPath
        expr: headroom_admits_nothing{cause=~"links|paths"} == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          runbook: docs/operating/monitoring.md
          summary: "{{ $labels.instance }} admits nothing new: it has no path, or each crosses a link that is down."

      - alert: HeadroomClockSuspect
        expr: headroom_clock_suspect == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          runbook: docs/operating/monitoring.md
          summary: "No peer agrees with the clock of {{ $labels.instance }}, so it admits nothing."

      - alert: HeadroomEdgeCutOff
        expr: headroom_account_cut_off == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          runbook: docs/operating/monitoring.md
          summary: "{{ $labels.instance }} cannot reach steward {{ $labels.steward }}, and admits only from the quota that it already holds."

      - alert: HeadroomLeaseRunOut
        expr: headroom_account_lease_seconds < 0
        for: 30s
        labels: {severity: critical}
        annotations:
          runbook: docs/operating/monitoring.md
          summary: "{{ $labels.instance }} has been cut off for longer than its lease, so it grants ever shorter ttls on the links of steward {{ $labels.steward }}."

      - alert: HeadroomEdgeFenced
        expr: max without (steward) (headroom_account_fenced) == 1
        labels: {severity: critical}
        annotations:
          runbook: docs/operating/incidents/fenced-edge.md
          summary: "{{ $labels.instance }} may have forgotten reservations in a restart, so its old quota is fenced, and nobody can use it."

      - alert: HeadroomEdgeUnpaired
        expr: min by (job, pair) (headroom_paired) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          runbook: docs/operating/incidents/lost-standby.md
          summary: "{{ $labels.pair }} is not paired with its standby, so it would stop with the machine that leads it."

      - alert: HeadroomNoBootMark
        expr: headroom_keeps_mark == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          runbook: docs/operating/monitoring.md
          summary: "{{ $labels.instance }} has no place in memory for its boot mark, so a crash would count as a power loss."

      - alert: HeadroomStranded
        expr: headroom_reservations_stranded > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          runbook: docs/operating/incidents/fibre-cut.md
          summary: >-
            {{ $labels.instance }} has {{ $value }} stranded reservations
            {{- with printf "1000 * headroom_stranded_kbps{instance=%q}" $labels.instance | query }} of {{ . | first | value | humanize }}bps{{ end }},
            on a link that is down or off their path. 'headroom list --stranded' names them.

      - alert: HeadroomFirstClassRefused
        expr: increase(headroom_first_class_refusals_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          runbook: docs/operating/monitoring.md
          summary: "{{ $labels.instance }} has refused a request of the most important class. 'headroom rejections' says why."

      - alert: HeadroomSessionsLapsed
        expr: increase(headroom_reservations_lapsed_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          runbook: docs/operating/monitoring.md
          summary: "Sessions at {{ $labels.instance }} have ended because their renewal was refused. 'headroom rejections' says why."

      - alert: HeadroomNoBackup
        expr: headroom_backups_caught_up == 0 and headroom_backups > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          runbook: docs/operating/monitoring.md
          summary: "No backup has the log of {{ $labels.instance }}."

      - alert: HeadroomBackupBehind
        expr: headroom_backups_caught_up > 0 and headroom_backups_caught_up < headroom_backups
        for: 15m
        labels: {severity: warning}
        annotations:
          runbook: docs/operating/monitoring.md
          summary: "A backup of {{ $labels.instance }} is not caught up."

      - alert: HeadroomOverloaded
        # A window must hold two scrapes, which may be a minute apart, and one burst must leave it before the alert fires.
        expr: rate(headroom_answers_total{outcome="overloaded"}[3m]) > 0
        for: 4m
        labels: {severity: warning}
        annotations:
          runbook: docs/operating/monitoring.md
          summary: "{{ $labels.instance }} is overloaded, and is turning requests away."

      - alert: HeadroomSlowAnswers
        expr: >
          rate(headroom_call_duration_seconds_bucket{le="0.005"}[5m])
          / ignoring (le) rate(headroom_call_duration_seconds_count[5m]) < 0.99
          and rate(headroom_call_duration_seconds_count[5m]) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          runbook: docs/operating/monitoring.md
          summary: "More than 1% of the answers of {{ $labels.instance }} take over 5 ms."

      - alert: HeadroomCertificateExpiring
        expr: headroom_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          runbook: docs/operating/monitoring.md
          summary: "The certificate of {{ $labels.instance }} or its CA expires within 14 days."

  - name: headroom-cluster
    rules:
      - alert: HeadroomStewardLeaderless
        # The second part catches a steward all of whose members are down.
        expr: >
          max by (job, steward) (headroom_steward_leading) == 0
          or (0 * max by (job, steward) (headroom_account_cut_off) unless max by (job, steward) (headroom_steward_leading))
        for: 1m
        labels: {severity: critical}
        annotations:
          runbook: docs/operating/incidents/no-leader.md
          summary: "Steward {{ $labels.steward }} has no leader, so edges get no new quota on its links."

      - alert: HeadroomQuotaLagging
        expr: >
          sum by (job) (rate(headroom_rejects_total{reason="quota_on_its_way"}[5m]))
          > 0.001 * (sum by (job) (rate(headroom_admits_total[5m])) + sum by (job) (rate(headroom_rejects_total[5m])))
        for: 15m
        labels: {severity: warning}
        annotations:
          runbook: docs/operating/monitoring.md
          summary: "More than 0.1% of reserves are rejected although there is room, because quota reaches their edges too late."

      - alert: HeadroomLinkFull
        expr: >
          max by (job, link) (headroom_link_kbps{state="reserved"})
          / max by (job, link) (headroom_link_capacity_kbps > 0) >= 0.95
        for: 5m
        labels: {severity: warning}
        annotations:
          runbook: docs/operating/monitoring.md
          summary: "Link {{ $labels.link }} is at least 95% reserved."

      - alert: HeadroomClassFull
        expr: >
          sum by (job, link, class) (max by (job, link, class, state) (headroom_link_class_kbps))
          / max by (job, link, class) (headroom_link_class_limit_kbps > 0) >= 0.95
        for: 5m
        labels: {severity: warning}
        annotations:
          runbook: docs/operating/monitoring.md
          summary: "Class {{ $labels.class }} is at its limit on link {{ $labels.link }}."

      - alert: HeadroomLinkOverfull
        expr: max by (job, link) (headroom_link_excess_kbps) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          runbook: docs/operating/monitoring.md
          summary: "Link {{ $labels.link }} holds more than its lowered capacity, until enough of its reservations end."

      - alert: HeadroomLinkFrozen
        expr: >
          max by (job, link) (headroom_link_kbps{state="frozen"})
          / max by (job, link) (headroom_link_capacity_kbps > 0) > 0.01
        for: 1m
        labels: {severity: critical}
        annotations:
          runbook: docs/operating/incidents/README.md
          summary: "More than 1% of link {{ $labels.link }} is frozen, because an edge does not answer or is fenced."

      - alert: HeadroomLinkDown
        expr: max by (job, link) (headroom_link_down) == 1
        labels: {severity: warning}
        annotations:
          runbook: docs/operating/incidents/fibre-cut.md
          summary: "Link {{ $labels.link }} has been declared cut, and admits nothing."

      - alert: HeadroomTopologyNotSpreading
        expr: max by (job) (headroom_plan_version) > min by (job) (headroom_plan_version)
        for: 10m
        labels: {severity: warning}
        annotations:
          runbook: docs/operating/monitoring.md
          summary: "Some edges still follow an old version of the topology."

  # These are for grafana.json. Most have a sample only for a minute in which something happened, so a week of a large fleet is quick to read.
  - name: headroom-planning
    interval: 1m
    rules:
      # increase() would leave out a new series' first value. The four cases are a counter that goes on, one that is new or reset,
      # one whose edge was not scraped for a while, and one of a process that has just been found. The offset lets a scrape finish.
      - record: node:headroom_refused:increase1m
        expr: |
          sum by (node, link, class, reason, advisory) (
              headroom_refused_total offset 1m - headroom_refused_total offset 2m >= 0
              or headroom_refused_total offset 1m and on (job, instance) up offset 2m == 1
              or headroom_refused_total offset 1m - last_over_time(headroom_refused_total[1h] offset 2m) >= 0
              or headroom_refused_total offset 1m and on (job, instance) time() - headroom_process_start_time_seconds offset 1m < 3600
          ) > 0
      - record: link:headroom_refused:increase1m
        expr: sum by (link, class, reason, advisory) (node:headroom_refused:increase1m)
      - record: link:headroom_refused_kbps:increase1m
        expr: |
          sum by (link, class, reason) (
              headroom_refused_kbps_total offset 1m - headroom_refused_kbps_total offset 2m >= 0
              or headroom_refused_kbps_total offset 1m and on (job, instance) up offset 2m == 1
              or headroom_refused_kbps_total offset 1m - last_over_time(headroom_refused_kbps_total[1h] offset 2m) >= 0
              or headroom_refused_kbps_total offset 1m and on (job, instance) time() - headroom_process_start_time_seconds offset 1m < 3600
          ) > 0
      - record: link:headroom_link_refused_kbps:max1m
        expr: max by (link) (max_over_time(headroom_link_refused_kbps[1m])) > 0
      - record: link:headroom_link_capacity_kbps:refusing
        expr: max by (link) (last_over_time(headroom_link_capacity_kbps[5m])) and on (link) link:headroom_refused:increase1m
      - record: link:headroom_link_reserved:top10
        expr: topk(10, max by (link) (headroom_link_kbps{state="reserved"}) / (max by (link) (headroom_link_capacity_kbps) > 0))
      - record: link:headroom_link_reserved:full
        expr: max by (link) (headroom_link_kbps{state="reserved"}) / (max by (link) (headroom_link_capacity_kbps) > 0) >= 0.95
      - record: link:headroom_link_frozen:ratio
        expr: (max by (link) (headroom_link_kbps{state="frozen"}) > 0) / (max by (link) (headroom_link_capacity_kbps) > 0)
