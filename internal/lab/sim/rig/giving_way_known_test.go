package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
)

const inVain = "it gives way, although another's end will be enough"

func (s *stage) admitted(edge unit.NodeID, class string, rate unit.Kbps, links ...string) call.Request {
	r := s.request("", rate, time.Minute)
	r.Class, r.Links = class, links
	s.obtain(time.Second, "an admit", edge, r)
	return r
}

// renewBesideALargeOne lowers the core by more than a small session takes, and by less than a large one does.
func (s *stage) renewBesideALargeOne(others unit.Kbps) {
	small := s.admitted(0, "tv", unit.Mbps, "core")
	s.admitted(0, "tv", 50*unit.Mbps, "core")
	s.lowerCore(others + 20*unit.Mbps)
	s.promise(s.renewsInASecond(0, small), refused, inVain)
}

func TestKnownIssueASessionGivesWayInVainAmongMoreRatesThanAnEdgeLists(t *testing.T) {
	knownBreach(t, ranked, refused, func(s *stage, distinct bool) {
		var calls unit.Kbps
		for i := range unit.Kbps(48) {
			rate := 100 * unit.Mbps
			if distinct {
				rate += i
			}
			calls += s.admitted(0, "calls", rate, "core").Rate
		}
		s.renewBesideALargeOne(calls)
	})
}

// Each link chooses alone. The core needs only the small session's room, and the detour takes the large one off both.
func TestKnownIssueASessionGivesWayInVainWhereSeveralLinksLackRoom(t *testing.T) {
	knownBreach(t, ranked, refused, func(s *stage, renewsFirst bool) {
		small, large := s.admitted(0, "tv", unit.Gbps, "core"), s.admitted(0, "tv", 4*unit.Gbps, "core", "detour")
		s.edit(func(net *topology.Topology) {
			net.Links[core].Capacity, net.Links[detour].Capacity = 4500*unit.Mbps, 3*unit.Gbps
		})
		if !renewsFirst && s.renewsInASecond(0, large) {
			s.t.Error("the large one does not give way")
		}
		s.promise(s.renewsInASecond(0, small), refused, inVain)
	})
}

// The edge sees that what was chosen has left its lot, but not where it has gone.
func TestKnownIssueASessionGivesWayInVainJustAfterAnotherHasChangedItsRate(t *testing.T) {
	knownBreach(t, ranked, refused, func(s *stage, atOnce bool) {
		edge := s.Others(s.leaderOf(core))[0]
		small, large := s.admitted(edge, "tv", unit.Gbps, "core"), s.admitted(edge, "tv", 4*unit.Gbps, "core")
		s.lowerCore(3 * unit.Gbps)
		s.Run(time.Second)
		s.ask(edge, call.Request{Op: call.Modify, ID: large.ID, Rate: large.Rate - 1})
		if !atOnce {
			s.Run(time.Second)
		}
		s.promise(s.ask(edge, call.Request{Op: call.Extend, ID: small.ID, TTL: small.TTL}).Outcome == call.OK, refused, inVain)
	})
}

func TestKnownIssueARebootForgetsWhoHasToGiveWay(t *testing.T) {
	knownBreach(t, ranked, check.WrongWay, func(s *stage, reboots bool) {
		edge := s.Others(s.leaderOf(core))[0]
		first, second := s.admitted(edge, "tv", unit.Gbps, "core"), s.admitted(edge, "tv", unit.Gbps, "core")
		s.lowerCore(unit.Gbps)
		if s.renewsInASecond(edge, first) {
			s.t.Error("the first does not give way")
		}
		if s.Run(time.Second); reboots {
			s.Machines[edge].PowerOff()
		} else {
			s.Machines[edge].Kill()
		}
		s.Start(edge)
		s.Run(4 * time.Second)
		s.renewsInASecond(edge, second)
		s.promise(!s.renewsInASecond(edge, first), check.WrongWay, "it is renewed, and the link waits for the other's expiry")
	})
}
