# Run with: promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: "HeadroomEdgeDown: a blip on b stays quiet"
    interval: 1m
    input_series:
      - {series: 'up{job="headroom", instance="a"}', values: 0x30}
      - {series: 'up{job="headroom", instance="b"}', values: 1x18 0 0}
    alert_rule_test:
      - alertname: HeadroomEdgeDown
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: headroom, instance: a, severity: critical}
            exp_annotations: {runbook: docs/operating/incidents/dead-edge.md, summary: "a does not answer. If it is an edge with no standby, its callers cannot reserve."}

  - name: "HeadroomEdgeNotReady: b has only just restarted"
    interval: 1m
    input_series:
      - {series: 'headroom_ready{job="headroom", instance="a"}', values: 0x30}
      - {series: 'headroom_ready{job="headroom", instance="b"}', values: 1x18 0 0}
    alert_rule_test:
      - alertname: HeadroomEdgeNotReady
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: headroom, instance: a, severity: critical}
            exp_annotations: {runbook: docs/operating/monitoring.md, summary: "a has not checked in with all of its stewards."}

  - name: "HeadroomDiskStalled"
    interval: 1m
    input_series:
      - {series: 'headroom_disk_stalled{job="headroom", instance="a"}', values: 1x30}
      - {series: 'headroom_disk_stalled{job="headroom", instance="b"}', values: 0x30}
    alert_rule_test:
      - alertname: HeadroomDiskStalled
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: headroom, instance: a, severity: critical}
            exp_annotations: {runbook: docs/operating/incidents/full-disk.md, summary: "a admits nothing new: its disk is not saving, or its log has filled the disk."}

  - name: "HeadroomLogFull"
    interval: 1m
    input_series:
      - {series: 'headroom_log_full{job="headroom", instance="a"}', values: 1x30}
      - {series: 'headroom_log_full{job="headroom", instance="b"}', values: 0x30}
    alert_rule_test:
      - alertname: HeadroomLogFull
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: headroom, instance: a, severity: critical}
            exp_annotations: {runbook: docs/operating/incidents/full-disk.md, summary: "a admits nothing new: its log has reached copy_size. Raise that."}

  - name: "HeadroomClockSuspect"
    interval: 1m
    input_series:
      - {series: 'headroom_clock_suspect{job="headroom", instance="a"}', values: 1x30}
      - {series: 'headroom_clock_suspect{job="headroom", instance="b"}', values: 0x30}
      - {series: 'headroom_clock_trusted{job="headroom", instance="b"}', values: 0x30} # It has booted cut off.
    alert_rule_test:
      - alertname: HeadroomClockSuspect
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: headroom, instance: a, severity: critical}
            exp_annotations: {runbook: docs/operating/monitoring.md, summary: "No peer agrees with the clock of a, so it admits nothing."}

  - name: "HeadroomEdgeCutOff"
    interval: 1m
    input_series:
      - {series: 'headroom_account_cut_off{job="headroom", instance="a", steward="north"}', values: 1x30}
      - {series: 'headroom_account_cut_off{job="headroom", instance="b", steward="north"}', values: 0x30}
    alert_rule_test:
      - alertname: HeadroomEdgeCutOff
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: headroom, instance: a, steward: north, severity: warning}
            exp_annotations: {runbook: docs/operating/monitoring.md, summary: "a cannot reach steward north, and admits only from the quota that it already holds."}

  - name: "HeadroomLeaseRunOut"
    interval: 1m
    input_series:
      - {series: 'headroom_account_lease_seconds{job="headroom", instance="a", steward="north"}', values: 600-60x30}
      - {series: 'headroom_account_lease_seconds{job="headroom", instance="b", steward="north"}', values: 600x30}
    alert_rule_test:
      - alertname: HeadroomLeaseRunOut
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: headroom, instance: a, steward: north, severity: critical}
            exp_annotations: {runbook: docs/operating/monitoring.md, summary: "a has been cut off for longer than its lease, so it grants ever shorter ttls on the links of steward north."}

  - name: "HeadroomEdgeFenced: one alert for all of its stewards"
    interval: 1m
    input_series:
      - {series: 'headroom_account_fenced{job="headroom", instance="a", steward="north"}', values: 1x30}
      - {series: 'headroom_account_fenced{job="headroom", instance="a", steward="core"}', values: 1x30}
      - {series: 'headroom_account_fenced{job="headroom", instance="b", steward="north"}', values: 0x30}
    alert_rule_test:
      - alertname: HeadroomEdgeFenced
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: headroom, instance: a, severity: critical}
            exp_annotations: {runbook: docs/operating/incidents/fenced-edge.md, summary: "a may have forgotten reservations in a restart, so its old quota is fenced, and nobody can use it."}

  - name: "HeadroomNoBootMark and HeadroomStranded"
    interval: 1m
    input_series:
      - {series: 'headroom_keeps_mark{job="headroom", instance="a"}', values: 0x30}
      - {series: 'headroom_keeps_mark{job="headroom", instance="b"}', values: 1x30}
      - {series: 'headroom_reservations_stranded{job="headroom", instance="a"}', values: 0x30}
      - {series: 'headroom_reservations_stranded{job="headroom", instance="b"}', values: 7x30}
      - {series: 'headroom_stranded_kbps{job="headroom", instance="b"}', values: 5000000x30}
    alert_rule_test:
      - alertname: HeadroomNoBootMark
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: headroom, instance: a, severity: warning}
            exp_annotations: {runbook: docs/operating/monitoring.md, summary: "a has no place in memory for its boot mark, so a crash would count as a power loss."}
      - alertname: HeadroomStranded
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: headroom, instance: b, severity: warning}
            exp_annotations: {runbook: docs/operating/incidents/fibre-cut.md, summary: "b has 7 stranded reservations of 5Gbps, on a link that is down or off their path. 'headroom list --stranded' names them."}

  - name: "HeadroomEdgeHasNoPath: c only waits for a backup"
    interval: 1m
    input_series:
      - {series: 'headroom_admits_nothing{job="headroom", instance="a", cause="paths"}', values: 1x30}
      - {series: 'headroom_admits_nothing{job="headroom", instance="b", cause="links"}', values: 1x30}
      - {series: 'headroom_admits_nothing{job="headroom", instance="c", cause="paths"}', values: 0x30}
      - {series: 'headroom_admits_nothing{job="headroom", instance="c", cause="backups"}', values: 1x30}
    alert_rule_test:
      - alertname: HeadroomEdgeHasNoPath
        eval_time: 2m
        exp_alerts:
          - exp_labels: {job: headroom, instance: a, cause: paths, severity: critical}
            exp_annotations: {runbook: docs/operating/monitoring.md, summary: "a admits nothing new: it has no path, or each crosses a link that is down."}
          - exp_labels: {job: headroom, instance: b, cause: links, severity: critical}
            exp_annotations: {runbook: docs/operating/monitoring.md, summary: "b admits nothing new: it has no path, or each crosses a link that is down."}

  - name: "HeadroomNoBackup: b is alone, and needs none"
    interval: 1m
    input_series:
      - {series: 'headroom_backups_caught_up{job="headroom", instance="a"}', values: 0x30}
      - {series: 'headroom_backups{job="headroom", instance="a"}', values: 2x30}
      - {series: 'headroom_backups_caught_up{job="headroom", instance="b"}', values: 0x30}
      - {series: 'headroom_backups{job="headroom", instance="b"}', values: 0x30}
    alert_rule_test:
      - alertname: HeadroomNoBackup
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: headroom, instance: a, severity: warning}
            exp_annotations: {runbook: docs/operating/monitoring.md, summary: "No backup has the log of a."}

  - name: "HeadroomBackupBehind: both of b's are caught up"
    interval: 1m
    input_series:
      - {series: 'headroom_backups_caught_up{job="headroom", instance="a"}', values: 1x30}
      - {series: 'headroom_backups{job="headroom", instance="a"}', values: 2x30}
      - {series: 'headroom_backups_caught_up{job="headroom", instance="b"}', values: 2x30}
      - {series: 'headroom_backups{job="headroom", instance="b"}', values: 2x30}
    alert_rule_test:
      - alertname: HeadroomBackupBehind
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: headroom, instance: a, severity: warning}
            exp_annotations: {runbook: docs/operating/monitoring.md, summary: "A backup of a is not caught up."}

  - name: "Each cause of admitting nothing has its own alert: d waited only for a moment"
    interval: 1m
    input_series:
      - {series: 'headroom_admits_nothing{job="headroom", instance="a", cause="home"}', values: 1x30}
      - {series: 'headroom_admits_nothing{job="headroom", instance="b", cause="backups"}', values: 1x30}
      - {series: 'headroom_admits_nothing{job="headroom", instance="c", cause="fence"}', values: 1x30}
      - {series: 'headroom_admits_nothing{job="headroom", instance="d", cause="home"}', values: 0x18 1 0}
      - {series: 'headroom_admits_nothing{job="headroom", instance="e", cause="memory"}', values: 1x30}
    alert_rule_test:
      - alertname: HeadroomMemoryFull
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: headroom, instance: e, severity: critical, cause: memory}
            exp_annotations: {runbook: docs/operating/monitoring.md, summary: "e admits nothing new: its memory is full. Give it more."}
      - alertname: HeadroomEdgeWaitsForHome
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: headroom, instance: a, severity: critical, cause: home}
            exp_annotations: {runbook: docs/operating/incidents/no-leader.md, summary: "a admits nothing until it reaches a majority of its home steward. Power up or reconnect the members."}
      - alertname: HeadroomEdgeWaitsForBackup
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: headroom, instance: b, severity: critical, cause: backups}
            exp_annotations: {runbook: docs/operating/incidents/waiting-for-a-backup.md, summary: "b admits nothing until one of its backups answers. Start the backup that 'headroom status' names."}
      - alertname: HeadroomEdgeFencedIn
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: headroom, instance: c, severity: critical, cause: fence}
            exp_annotations: {runbook: docs/operating/incidents/fenced-edge.md, summary: "c admits nothing new while its old quota is fenced. Check its traffic, and then run 'headroom fence end'."}

  - name: "HeadroomOverloaded: b was overloaded once"
    interval: 1m
    input_series:
      - {series: 'headroom_answers_total{job="headroom", instance="a", outcome="overloaded"}', values: 0+100x80}
      - {series: 'headroom_answers_total{job="headroom", instance="b", outcome="overloaded"}', values: 0x15 100x15}
    alert_rule_test:
      - alertname: HeadroomOverloaded
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: headroom, instance: a, severity: warning, outcome: overloaded}
            exp_annotations: {runbook: docs/operating/monitoring.md, summary: "a is overloaded, and is turning requests away."}

  - name: "HeadroomSlowAnswers: b is as slow, but nearly idle"
    interval: 1m
    input_series:
      - {series: 'headroom_call_duration_seconds_bucket{job="headroom", instance="a", le="0.005"}', values: 0+950x30}
      - {series: 'headroom_call_duration_seconds_count{job="headroom", instance="a"}', values: 0+1000x30}
      - {series: 'headroom_call_duration_seconds_bucket{job="headroom", instance="b", le="0.005"}', values: 0+9x30}
      - {series: 'headroom_call_duration_seconds_count{job="headroom", instance="b"}', values: 0+10x30}
    alert_rule_test:
      - alertname: HeadroomSlowAnswers
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: headroom, instance: a, severity: warning}
            exp_annotations: {runbook: docs/operating/monitoring.md, summary: "More than 1% of the answers of a take over 5 ms."}

  - name: "HeadroomCertificateExpiring"
    interval: 1m
    input_series:
      - {series: 'headroom_certificate_expiry_timestamp_seconds{job="headroom", instance="a"}', values: 864000x30}
      - {series: 'headroom_certificate_expiry_timestamp_seconds{job="headroom", instance="b"}', values: 8640000x30}
    alert_rule_test:
      - alertname: HeadroomCertificateExpiring
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: headroom, instance: a, severity: warning}
            exp_annotations: {runbook: docs/operating/monitoring.md, summary: "The certificate of a or its CA expires within 14 days."}

  - name: "HeadroomStewardLeaderless: no member leads"
    interval: 1m
    input_series:
      - {series: 'headroom_steward_leading{job="headroom", instance="a", steward="north"}', values: 0x30}
      - {series: 'headroom_steward_leading{job="headroom", instance="a", steward="core"}', values: 0x30}
      - {series: 'headroom_steward_leading{job="headroom", instance="b", steward="core"}', values: 1x30}
    alert_rule_test:
      - alertname: HeadroomStewardLeaderless
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: headroom, steward: north, severity: critical}
            exp_annotations: {runbook: docs/operating/incidents/no-leader.md, summary: "Steward north has no leader, so edges get no new quota on its links."}

  - name: "HeadroomStewardLeaderless: no member is left"
    interval: 1m
    input_series:
      - {series: 'headroom_account_cut_off{job="headroom", instance="a", steward="north"}', values: 1x30}
      - {series: 'headroom_account_cut_off{job="headroom", instance="a", steward="core"}', values: 1x30}
      - {series: 'headroom_steward_leading{job="headroom", instance="b", steward="core"}', values: 1x30}
    alert_rule_test:
      - alertname: HeadroomStewardLeaderless
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: headroom, steward: north, severity: critical}
            exp_annotations: {runbook: docs/operating/incidents/no-leader.md, summary: "Steward north has no leader, so edges get no new quota on its links."}

  - name: "HeadroomQuotaLagging"
    interval: 1m
    input_series:
      - {series: 'headroom_rejects_total{job="headroom", instance="a", reason="quota_on_its_way"}', values: 0+20x30}
      - {series: 'headroom_admits_total{job="headroom", instance="a"}', values: 0+9980x30}
      - {series: 'headroom_operations_total{job="headroom", instance="a", op="reserve"}', values: 0+10000x30}
    alert_rule_test:
      - alertname: HeadroomQuotaLagging
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: headroom, severity: warning}
            exp_annotations: {runbook: docs/operating/monitoring.md, summary: "More than 0.1% of reserves are rejected although there is room, because quota reaches their edges too late."}

  - name: "HeadroomQuotaLagging: callers that use Ensure count too"
    interval: 1m
    input_series:
      - {series: 'headroom_rejects_total{job="headroom", instance="a", reason="quota_on_its_way"}', values: 0+5x30}
      - {series: 'headroom_admits_total{job="headroom", instance="a"}', values: 0+9995x30}
      - {series: 'headroom_operations_total{job="headroom", instance="a", op="reserve"}', values: 0+0x30}
      - {series: 'headroom_operations_total{job="headroom", instance="a", op="ensure"}', values: 0+10000x30}
    alert_rule_test:
      - alertname: HeadroomQuotaLagging
        eval_time: 19m
        exp_alerts: []

  - name: "HeadroomQuotaLagging: their renewals do not"
    interval: 1m
    input_series:
      - {series: 'headroom_rejects_total{job="headroom", instance="a", reason="quota_on_its_way"}', values: 0+20x30}
      - {series: 'headroom_admits_total{job="headroom", instance="a"}', values: 0+9980x30}
      - {series: 'headroom_operations_total{job="headroom", instance="a", op="reserve"}', values: 0+0x30}
      - {series: 'headroom_operations_total{job="headroom", instance="a", op="ensure"}', values: 0+1000000x30}
    alert_rule_test:
      - alertname: HeadroomQuotaLagging
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: headroom, severity: warning}
            exp_annotations: {runbook: docs/operating/monitoring.md, summary: "More than 0.1% of reserves are rejected although there is room, because quota reaches their edges too late."}

  - name: "HeadroomQuotaLagging: a full link is no lag"
    interval: 1m
    input_series:
      - {series: 'headroom_rejects_total{job="headroom", instance="a", reason="quota_on_its_way"}', values: 0+5x30}
      - {series: 'headroom_rejects_total{job="headroom", instance="a", reason="link_full"}', values: 0+9000x30}
      - {series: 'headroom_admits_total{job="headroom", instance="a"}', values: 0+995x30}
      - {series: 'headroom_operations_total{job="headroom", instance="a", op="reserve"}', values: 0+10000x30}
    alert_rule_test:
      - alertname: HeadroomQuotaLagging
        eval_time: 19m
        exp_alerts: []

  - name: "HeadroomLinkFull: a change of leader does not restart the wait"
    interval: 1m
    input_series:
      - {series: 'headroom_link_kbps{job="headroom", instance="a", link="core-1", state="reserved"}', values: 96x17 stale}
      - {series: 'headroom_link_kbps{job="headroom", instance="b", link="core-1", state="reserved"}', values: _x18 96x12}
      - {series: 'headroom_link_capacity_kbps{job="headroom", instance="a", link="core-1"}', values: 100x30}
      - {series: 'headroom_link_kbps{job="headroom", instance="a", link="removed", state="reserved"}', values: 5x30}
      - {series: 'headroom_link_capacity_kbps{job="headroom", instance="a", link="removed"}', values: 0x30}
    alert_rule_test:
      - alertname: HeadroomLinkFull
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: headroom, link: core-1, severity: warning}
            exp_annotations: {runbook: docs/operating/monitoring.md, summary: "Link core-1 is at least 95% reserved."}

  - name: "HeadroomLinkFrozen"
    interval: 1m
    input_series:
      - {series: 'headroom_link_kbps{job="headroom", instance="a", link="core-1", state="frozen"}', values: 2x30}
      - {series: 'headroom_link_capacity_kbps{job="headroom", instance="a", link="core-1"}', values: 100x30}
      - {series: 'headroom_link_kbps{job="headroom", instance="a", link="core-2", state="frozen"}', values: 0.5x30}
      - {series: 'headroom_link_capacity_kbps{job="headroom", instance="a", link="core-2"}', values: 100x30}
    alert_rule_test:
      - alertname: HeadroomLinkFrozen
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: headroom, link: core-1, severity: critical}
            exp_annotations: {runbook: docs/operating/incidents/README.md, summary: "More than 1% of link core-1 is frozen, because an edge does not answer or is fenced."}

  - name: "HeadroomLinkDown"
    interval: 1m
    input_series:
      - {series: 'headroom_link_down{job="headroom", instance="a", link="core-1"}', values: 1x30}
      - {series: 'headroom_link_down{job="headroom", instance="a", link="core-2"}', values: 0x30}
    alert_rule_test:
      - alertname: HeadroomLinkDown
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: headroom, link: core-1, severity: warning}
            exp_annotations: {runbook: docs/operating/incidents/fibre-cut.md, summary: "Link core-1 has been declared cut, and admits nothing."}

  - name: "HeadroomTopologyNotSpreading"
    interval: 1m
    input_series:
      - {series: 'headroom_plan_version{job="headroom", instance="a"}', values: 2x30}
      - {series: 'headroom_plan_version{job="headroom", instance="b"}', values: 1x30}
    alert_rule_test:
      - alertname: HeadroomTopologyNotSpreading
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: headroom, severity: warning}
            exp_annotations: {runbook: docs/operating/monitoring.md, summary: "Some edges still follow an old version of the topology."}

  - name: "HeadroomTopologyNotSpreading: b catches up"
    interval: 1m
    input_series:
      - {series: 'headroom_plan_version{job="headroom", instance="a"}', values: 2x30}
      - {series: 'headroom_plan_version{job="headroom", instance="b"}', values: 1 1 2x28}
    alert_rule_test:
      - alertname: HeadroomTopologyNotSpreading
        eval_time: 19m
        exp_alerts: []

  - name: "HeadroomClassFull, also while two leaders report"
    interval: 1m
    input_series:
      - {series: 'headroom_link_class_kbps{job="headroom", instance="a", link="core-1", class="tv", state="reserved"}', values: 80x30}
      - {series: 'headroom_link_class_kbps{job="headroom", instance="a", link="core-1", class="tv", state="frozen"}', values: 9x30}
      - {series: 'headroom_link_class_limit_kbps{job="headroom", instance="a", link="core-1", class="tv"}', values: 90x30}
      - {series: 'headroom_link_class_kbps{job="headroom", instance="a", link="core-2", class="tv", state="reserved"}', values: 50x30}
      - {series: 'headroom_link_class_kbps{job="headroom", instance="b", link="core-2", class="tv", state="reserved"}', values: 50x30}
      - {series: 'headroom_link_class_limit_kbps{job="headroom", instance="a", link="core-2", class="tv"}', values: 90x30}
    alert_rule_test:
      - alertname: HeadroomClassFull
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: headroom, link: core-1, class: tv, severity: warning}
            exp_annotations: {runbook: docs/operating/monitoring.md, summary: "Class tv is at its limit on link core-1."}

  - name: "HeadroomFirstClassRefused: once is enough, b's was long ago, and c has only restarted"
    interval: 1m
    input_series:
      - {series: 'headroom_first_class_refusals_total{job="headroom", instance="a"}', values: 0x18 1x10}
      - {series: 'headroom_first_class_refusals_total{job="headroom", instance="b"}', values: 0 7x30}
      - {series: 'headroom_first_class_refusals_total{job="headroom", instance="c"}', values: 7x17 0x10}
    alert_rule_test:
      - alertname: HeadroomFirstClassRefused
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: headroom, instance: a, severity: critical}
            exp_annotations: {runbook: docs/operating/monitoring.md, summary: "a has refused a request of the most important class. 'headroom rejections' says why."}
      - alertname: HeadroomFirstClassRefused
        eval_time: 25m
        exp_alerts: []

  - name: "HeadroomSessionsLapsed: once is enough, b's was long ago, and c has only restarted"
    interval: 1m
    input_series:
      - {series: 'headroom_reservations_lapsed_total{job="headroom", instance="a"}', values: 0x18 1x10}
      - {series: 'headroom_reservations_lapsed_total{job="headroom", instance="b"}', values: 0 7x30}
      - {series: 'headroom_reservations_lapsed_total{job="headroom", instance="c"}', values: 7x17 0x10}
    alert_rule_test:
      - alertname: HeadroomSessionsLapsed
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: headroom, instance: a, severity: warning}
            exp_annotations: {runbook: docs/operating/monitoring.md, summary: "Sessions at a have ended because their renewal was refused. 'headroom rejections' says why."}
      - alertname: HeadroomSessionsLapsed
        eval_time: 25m
        exp_alerts: []

  - name: "HeadroomClassFull, while the link is half empty"
    interval: 1m
    input_series:
      - {series: 'headroom_link_capacity_kbps{job="headroom", instance="a", link="thin"}', values: 20000x30}
      - {series: 'headroom_link_kbps{job="headroom", instance="a", link="thin", state="reserved"}', values: 9800x30}
      - {series: 'headroom_link_class_kbps{job="headroom", instance="a", link="thin", class="game", state="reserved"}', values: 9800x30}
      - {series: 'headroom_link_class_limit_kbps{job="headroom", instance="a", link="thin", class="game"}', values: 10000x30}
    alert_rule_test:
      - alertname: HeadroomLinkFull
        eval_time: 19m
        exp_alerts: []
      - alertname: HeadroomClassFull
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: headroom, link: thin, class: game, severity: warning}
            exp_annotations: {runbook: docs/operating/monitoring.md, summary: "Class game is at its limit on link thin."}

  - name: "HeadroomLinkOverfull"
    interval: 1m
    input_series:
      - {series: 'headroom_link_excess_kbps{job="headroom", instance="a", link="core-1"}', values: 5x30}
      - {series: 'headroom_link_excess_kbps{job="headroom", instance="a", link="core-2"}', values: 5 5 0x28}
    alert_rule_test:
      - alertname: HeadroomLinkOverfull
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: headroom, link: core-1, severity: warning}
            exp_annotations: {runbook: docs/operating/monitoring.md, summary: "Link core-1 holds more than its lowered capacity, until enough of its reservations end."}

  - name: "HeadroomEdgeUnpaired, once for a pair, and not for a restart"
    interval: 1m
    input_series:
      - {series: 'headroom_paired{job="headroom", instance="a", pair="edge-1"}', values: 1 0x10}
      - {series: 'headroom_paired{job="headroom", instance="b", pair="edge-1"}', values: 1 0x10}
      - {series: 'headroom_paired{job="headroom", instance="c", pair="edge-2"}', values: 1x4 0 1x5}
    alert_rule_test:
      - alertname: HeadroomEdgeUnpaired
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: headroom, pair: edge-1, severity: warning}
            exp_annotations: {runbook: docs/operating/incidents/lost-standby.md, summary: "edge-1 is not paired with its standby, so it would stop with the machine that leads it."}

  - name: "The planner's rules count each refusal once: in a new series, after a restart, and after a gap"
    interval: 1m
    input_series:
      - {series: 'up{job="headroom", instance="a"}', values: 1x9 0x9 1x9 0x79 1x9}
      - {series: 'headroom_process_start_time_seconds{job="headroom", instance="a"}', values: -9000+0x9 stale _x9 -9000+0x9 stale _x79 -9000+0x9}
      - {series: 'headroom_refused_total{job="headroom", instance="a", node="a", link="x"}', values: _x3 100 100 110 110 4 4 4 stale _x9 9x9 stale _x79 9x9}
      - {series: 'headroom_link_kbps{link="x", state="frozen"}', values: 0 25 0}
      - {series: 'headroom_link_capacity_kbps{link="x"}', values: 100x2}
    promql_expr_test:
      - expr: sum_over_time(link:headroom_refused:increase1m[3h])
        eval_time: 2h
        exp_samples: [{labels: '{link="x"}', value: 119}]
      - expr: max_over_time(link:headroom_link_frozen:ratio[3h])
        eval_time: 2h
        exp_samples: [{labels: '{link="x"}', value: 0.25}]
