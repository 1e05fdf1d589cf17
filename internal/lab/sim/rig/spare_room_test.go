package rig_test

import (
	"fmt"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// In these stories a request is rejected although its link has room, and nothing is at fault. All are expected to fail.

// admitsSoon reports whether a request is admitted within ten seconds of tries.
func (s *stage) admitsSoon(edge unit.NodeID, r call.Request) bool {
	return s.Await(10*time.Second, 100*time.Millisecond, func() bool { return s.ask(edge, r).Outcome == call.OK })
}

func TestKnownIssueAChannelCountsOnceForEachEdge(t *testing.T) {
	knownBreach(t, withOneMachine, refused, func(s *stage, elsewhere bool) {
		first, second, edge := s.request("out", most, time.Hour), s.request("out", most, time.Hour), holder
		first.Group, second.Group = "channel", "channel"
		if elsewhere {
			edge = rival
		}
		s.obtain(time.Second, "the first viewer", holder, first)
		s.promise(s.admitsSoon(edge, second), refused, "a viewer is rejected although the channel already flows on the link")
	})
}

// The link has 1.25 Gbps for each sharer, so it is not thin for requests of 25 Mbps. It is never over 93% full.
// Each edge in turn gets twenty requests, either within 5 ms or spread over two seconds.
func TestKnownIssueClumpsAreRejectedOnALinkThatIsNotThin(t *testing.T) {
	const sharers, clump, size, turn = 8, 20, 25 * unit.Mbps, 2 * time.Second
	shared := func() *topology.Topology {
		net := withOneMachine()
		for i := len(net.Edges); i < sharers; i++ {
			net.Edges = append(net.Edges, topology.Edge{ID: fmt.Sprint("edge-", i), Paths: net.Edges[holder].Paths})
		}
		return net
	}
	knownBreach(t, shared, refused, func(s *stage, clumped bool) {
		gap := turn / clump
		if clumped {
			gap = 5 * time.Millisecond / clump
		}
		for edge := range unit.NodeID(sharers) {
			s.viewers(edge, int(capacity*87/100/size/sharers))
		}
		round := func() (rejected int) {
			for edge := range unit.NodeID(sharers) {
				for range clump {
					s.Ask(edge, s.request("out", size, time.Second), func(a *call.Answer) {
						if a.Outcome == call.Rejected {
							rejected++
						}
					})
					s.Run(gap)
				}
				s.Run(turn - clump*gap)
			}
			return rejected
		}
		round()
		rejected := round()
		s.promise(rejected == 0, refused, fmt.Sprintf("after 16 s of steady demand, %d of %d requests are rejected", rejected, sharers*clump))
	})
}
