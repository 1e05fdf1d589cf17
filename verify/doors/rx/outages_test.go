package rx

import (
	"testing"

	"headroom/verify/doors/rig"
)

const ring = `
max_ttl: 1h
trust_disk: true
nodes:
  - {id: e0, edge: true, subscribers: [127.0.10.0/24]}
  - {id: e1, edge: true, subscribers: [127.0.11.0/24]}
  - {id: e2, edge: true, subscribers: [127.0.12.0/24]}
  - {id: hub}
circuits:
  - {id: C0, ends: [e0, hub], capacity: 10Mbps}
  - {id: C1, ends: [e1, hub], capacity: 10Mbps}
  - {id: C2, ends: [e2, hub], capacity: 10Mbps}
  - {id: ROUND, ends: [e1, e0], capacity: 10Mbps, metric: 5}
services: [{id: up, to: [hub]}, {id: down, from: [hub]}]
`

func TestACallOutlastsReroutesUntilNoCircuitIsLeft(t *testing.T) {
	n := startNetworkOf(t, ring)
	p := n.proxy(n.gateway(), n.gateway())
	p.call(dials(home)+isConnected+pause+isCutOff, picksUp(500)+isHungUpOn)
	p.goOn()
	events := "ADMITTED 564"
	for _, command := range [][]string{{"link-down", "C1/e1"}, {"link-up", "C1/e1"}, {"outage", "add", "C1"}} {
		n.Headroom(command...)
		events += ", MOVED 564"
		rig.Eventually(t, func() error { return n.hasHistory("down", events) })
	}
	n.Headroom("outage", "add", "ROUND")
	p.finish()
	n.holds("")
	n.history(events + ", STRANDED 564, RELEASED 564")
}
