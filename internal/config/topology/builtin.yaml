# The network that `headroom up` starts when it is given no file.
max_ttl: 4h
trust_disk: true
links:
  - {id: up-001, capacity: 200Gbps}
  - {id: up-002, capacity: 200Gbps}
  - {id: up-003, capacity: 100Gbps}
  - {id: up-004, capacity: 200Gbps}
  - {id: up-005, capacity: 100Gbps}
  - {id: up-006, capacity: 100Gbps}
  - {id: metro-north, capacity: 400Gbps}
  - {id: metro-south, capacity: 400Gbps}
  - {id: core-1, capacity: 400Gbps}
  - {id: peering-1, capacity: 10Gbps}
edges:
  - id: edge-001
    region: north
    paths:
      iptv: [up-001, metro-north, core-1]
      call: [up-001, metro-north, peering-1]
  - id: edge-002
    region: north
    paths:
      iptv: [up-002, metro-north, core-1]
      call: [up-002, metro-north, peering-1]
  - id: edge-003
    region: north
    paths:
      iptv: [up-003, metro-north, core-1]
      call: [up-003, metro-north, peering-1]
  - id: edge-004
    region: south
    paths:
      iptv: [up-004, metro-south, core-1]
      call: [up-004, metro-south, peering-1]
  - id: edge-005
    region: south
    paths:
      iptv: [up-005, metro-south, core-1]
      call: [up-005, metro-south, peering-1]
  - id: edge-006
    region: south
    paths:
      iptv: [up-006, metro-south, core-1]
      call: [up-006, metro-south, peering-1]
