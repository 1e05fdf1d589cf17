# Alertmanager's inhibit rules for alerts.yml, so that one fault pages once, and by its cause.
# Copy them into your alertmanager.yml. Keep its group_wait at no less than the scrape interval,
# since the alert for a cause can come one scrape after those for its effects.
inhibit_rules:
  # One edge's quota lies on every link of its paths, and is frozen on them all.
  - source_matchers: ['alertname =~ "HeadroomEdgeDown|HeadroomEdgeFenced|HeadroomEdgeFencedIn"']
    target_matchers: ['alertname = "HeadroomLinkFrozen"']
    equal: [job]

  # Each node keeps the copies of two others.
  - source_matchers: ['alertname = "HeadroomEdgeDown"']
    target_matchers: ['alertname = "HeadroomBackupBehind"']
    equal: [job]

  # Every edge of a steward misses it.
  - source_matchers: ['alertname = "HeadroomStewardLeaderless"']
    target_matchers: ['alertname =~ "HeadroomEdgeCutOff|HeadroomLeaseRunOut"']
    equal: [job, steward]

  # These say why an edge is not ready.
  - source_matchers: ['alertname =~ "HeadroomEdgeWaitsForHome|HeadroomEdgeWaitsForBackup|HeadroomClockSuspect"']
    target_matchers: ['alertname = "HeadroomEdgeNotReady"']
    equal: [job, instance]

  # Both have the same remedy.
  - source_matchers: ['alertname = "HeadroomEdgeFencedIn"']
    target_matchers: ['alertname = "HeadroomEdgeFenced"']
    equal: [job, instance]
