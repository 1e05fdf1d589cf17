package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

func (s *stage) renewsInASecond(edge unit.NodeID, r call.Request) bool {
	s.Run(time.Second)
	return s.ask(edge, call.Request{Op: call.Extend, ID: r.ID, TTL: r.TTL}).Outcome == call.OK
}

// The viewer takes nothing of the link, and the calls that must leave the link make room for it under the limit.
// But the limit's cut begins with the calls, and so spares nothing of a later class whose size is not listed.
func TestKnownIssueARiderGivesWayInVainForALimitUntilAnUpgradeIsFinished(t *testing.T) {
	limited := func() *topology.Topology {
		net := ranked()
		net.Classes[1].UpTo, net.Classes[2].UpTo = plan.Whole*8/10, plan.Whole*8/10
		return net
	}
	atEitherVersion(t, limited, 1, func(s *stage) {
		alarm, viewer := s.request("out", 3*unit.Gbps, time.Minute), s.request("out", unit.Gbps, time.Minute)
		alarm.Class, alarm.Group, viewer.Group = "emergency", "channel", "channel"
		s.obtain(time.Second, "an admit", 0, alarm)
		s.obtain(time.Second, "an admit", 0, viewer)
		s.sessions(9, "calls", "out", 500*unit.Mbps, 0)
		s.lowerCore(5 * unit.Gbps)
		if renewed := s.renewsInASecond(0, viewer); renewed != s.Plan().Allows(plan.FrontDoorFeatures) {
			s.t.Errorf("the viewer is renewed: %v", renewed)
		}
	})
}

// A new leader chooses the rest afresh, and what has been refused stays so.
func TestKnownIssueASmallSessionGivesWayInVainAcrossAnElection(t *testing.T) {
	knownBreach(t, ranked, refused, func(s *stage, elects bool) {
		leader := s.leaderOf(core)
		edge := s.Others(leader)[0]
		var requests []call.Request
		var staying unit.Kbps
		for _, mbps := range []unit.Kbps{130, 150, 160, 160, 170, 180, 200, 200, 220, 230} {
			r := s.request("out", mbps*unit.Mbps, time.Minute)
			s.obtain(time.Second, "an admit", edge, r)
			s.renewsInASecond(edge, r)
			requests, staying = append(requests, r), staying+r.Rate
		}
		room, leastRefused := staying-800*unit.Mbps, staying
		s.lowerCore(room)
		for i, r := range requests {
			if elects && i == 3 {
				s.Machines[leader].Kill()
				s.Run(4 * time.Second)
			}
			if !s.renewsInASecond(edge, r) {
				staying, leastRefused = staying-r.Rate, min(leastRefused, r.Rate)
			}
		}
		s.promise(staying+leastRefused > room, refused, "one that was refused would have fitted")
	})
}
