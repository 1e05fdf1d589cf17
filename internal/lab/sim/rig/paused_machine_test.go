package rig_test

import (
	"fmt"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
)

// Every report that queued during the pause is taken in one step, whatever its lines cost.
func TestKnownIssueAStewardMachineTakesOneLongStepAfterAPause(t *testing.T) {
	const edges, links, perRequest = 8, 200, 8
	net := func() *topology.Topology {
		net := withOneMachine()
		for i := range links {
			net.Links = append(net.Links, topology.Link{ID: fmt.Sprint("link-", i), Capacity: capacity})
		}
		var paths []topology.Path
		for i := range links / perRequest {
			path := topology.Path{Name: fmt.Sprint("path-", i)}
			for j := range perRequest {
				path.Links = append(path.Links, unit.LinkID(1+i*perRequest+j))
			}
			paths = append(paths, path)
		}
		for i := range edges {
			net.Edges = append(net.Edges, topology.Edge{ID: fmt.Sprint("busy-", i), Region: "busy", Paths: paths})
		}
		return net
	}
	knownBreach(t, net, check.LongStep, func(s *stage, paused bool) {
		machine := s.Machines[s.Plan().Hosts()[0]]
		if paused {
			machine.Pause()
		}
		for i := range 100 {
			for _, edge := range s.region("busy") {
				s.Ask(edge, s.request(fmt.Sprint("path-", i%(links/perRequest)), capacity/10, 500*time.Millisecond), nil)
			}
			s.Run(30 * time.Millisecond)
		}
		machine.Resume()
		s.Run(time.Second)
	})
}
