package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// In these stories a link has room, so nobody may be refused it.

// The north's link bounds what its edges can use of the core by their paths, but not by the core's name.
func TestARouteByLinksIsNotBoundByTheOtherLinksOfThePaths(t *testing.T) {
	const uplink, size = unit.Gbps, 10 * unit.Mbps
	narrow := func() *topology.Topology {
		net := network()
		net.MaxTTL, net.Links[north].Capacity = time.Hour, uplink
		return net
	}
	scriptOn(t, narrow, 2, func(s *stage) {
		edge := s.bystander()
		for range uplink/size - 4 {
			s.obtain(time.Second, "an admit", edge, s.request("out", size, time.Hour))
		}
		for i := range 10 {
			s.Run(time.Second)
			r := s.request("", size, time.Hour)
			r.Links = []string{"core"}
			if a := s.ask(edge, r); a.Outcome != call.OK {
				s.fatalf("request %d is answered %+v", i, a)
			}
		}
	})
}
