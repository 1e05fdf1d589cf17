package rig_test

import (
	"fmt"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// withUplinks gives each edge a link of its own, of 1 Gbps, at the start of its paths.
func withUplinks() *topology.Topology {
	net := network()
	net.MaxTTL, net.Lease, net.TrustDisk = eveningTTL, 10*time.Minute, plan.TrustNever
	for i := range net.Edges {
		up := unit.LinkID(len(net.Links))
		net.Links = append(net.Links, topology.Link{ID: fmt.Sprint("up-", i), Capacity: unit.Gbps})
		for j := range net.Edges[i].Paths {
			path := &net.Edges[i].Paths[j]
			path.Links = append(path.Links, up)
		}
	}
	return net
}

func TestAPowerLossDropsNoSessionOnAnUplinkUnder45PercentFull(t *testing.T) {
	for _, rate := range []unit.Kbps{2 * unit.Mbps, 8 * unit.Mbps, 25 * unit.Mbps} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			scriptOn(t, withUplinks, 2, func(s *stage) {
				edge := s.bystander()
				var sessions []call.Request
				for range (450*unit.Mbps - 1) / rate {
					sessions = append(sessions, s.request("out", rate, time.Minute))
					s.obtain(time.Second, "an admit", edge, sessions[len(sessions)-1])
				}
				s.Run(time.Second)
				s.Machines[edge].PowerOff()
				s.Start(edge)
				s.within(2*time.Second, "it is ready", s.ready(edge))
				if v := s.Check.Edge(edge); v.Restored != len(sessions) {
					s.fatalf("it has restored %d of %d sessions", v.Restored, len(sessions))
				}

				for range 2 * len(sessions) { // Newcomers get there first.
					s.ask(edge, s.request("out", rate, time.Hour))
					s.Run(5 * tick)
				}
				for _, r := range sessions {
					s.obtain(time.Second, "a renewal", edge, call.Request{Op: call.Extend, ID: r.ID, TTL: time.Hour})
				}
			})
		})
	}
}
