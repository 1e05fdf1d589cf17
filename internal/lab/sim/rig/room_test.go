package rig_test

import (
	"slices"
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

func TestANewLeaderCallsNoLinkFullBeforeItsEdgesHaveReported(t *testing.T) {
	script(t, func(s *stage) {
		edge, leader := s.bystander(), s.Machines[s.leaderOf(core)]
		leader.Pause()
		steward := s.Plan().Links[core].Steward
		members := s.Plan().Stewards[steward].Founders
		heal := s.Cut(s.Others(append(slices.Clone(members), edge)...), members)
		s.within(5*time.Second, "another member leads", func() bool {
			id, _, led := s.Leader(steward)
			return led && id != leader.ID
		})
		s.After(300*tick, heal)
		r := s.request("", capacity*95/100, maxTTL)
		r.Links = []string{"core"}
		s.within(5*time.Second, "most of the link is admitted", func() bool {
			a := s.ask(edge, r)
			if a.Reason == call.LinkFull {
				s.fatalf("an empty link is called full: %+v", a)
			}
			return a.Outcome == call.OK
		})
	})
}

func TestARaisedMaxTTLServesAsSoonAsAnEdgeHasThePlan(t *testing.T) {
	seldomRenewing := func() *topology.Topology {
		net := network()
		net.Lease = time.Minute
		return net
	}
	scriptOn(t, seldomRenewing, 5, func(s *stage) {
		next, answers := s.edited(func(net *topology.Topology) { net.MaxTTL = time.Hour }), 0
		s.propose(next)
		unasked := s.Active()
		s.within(10*time.Second, "every edge answers", func() bool {
			unasked = slices.DeleteFunc(unasked, func(edge unit.NodeID) bool {
				if s.Node(edge).Plan().Version != next.Version {
					return false
				}
				r := s.request("out", unit.Mbps, time.Hour)
				r.Wait = 3 * time.Second
				s.Ask(edge, r, func(a *call.Answer) {
					if answers++; a.Outcome != call.OK {
						s.t.Errorf("n%d answers %+v", edge, a)
					}
				})
				return true
			})
			return answers == len(s.Active())
		})
	})
}
