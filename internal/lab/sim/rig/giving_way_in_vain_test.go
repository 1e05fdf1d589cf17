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

func (s *stage) renewsInASecond(edge unit.NodeID, r call.Request) bool {
	s.Run(time.Second)
	return s.ask(edge, call.Request{Op: call.Extend, ID: r.ID, TTL: r.TTL}).Outcome == call.OK
}

// The viewer takes nothing of the link, and the calls that must leave the link make room for it under the limit.
func TestARiderDoesNotGiveWayForALimitThatOthersMakeRoomUnder(t *testing.T) {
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
		if !s.renewsInASecond(0, viewer) {
			s.t.Error("the viewer is refused")
		}
	})
}

// What has been refused stays so. The rest must therefore go as it was chosen, and not be chosen afresh.
func TestNoSessionGivesWayInVainAcrossAFault(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(s *stage, leader, edge unit.NodeID){
		"an election":       func(s *stage, leader, _ unit.NodeID) { s.Machines[leader].Kill() },
		"an edge's crash":   func(s *stage, _, edge unit.NodeID) { s.Machines[edge].Kill(); s.Start(edge) },
		"an edge's restart": func(s *stage, _, edge unit.NodeID) { s.bounce(edge) },
	} {
		for before := 1; before < 10; before += 2 {
			t.Run(fmt.Sprint(name, " before renewal ", before), func(t *testing.T) {
				scriptOn(t, ranked, 2, func(s *stage) { s.giveWayAcross(before, fault) })
			})
		}
	}
}

func (s *stage) giveWayAcross(before int, fault func(s *stage, leader, edge unit.NodeID)) {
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
		if i == before {
			fault(s, leader, edge)
			s.Run(4 * time.Second)
		}
		if !s.renewsInASecond(edge, r) {
			staying, leastRefused = staying-r.Rate, min(leastRefused, r.Rate)
		}
	}
	if staying > room || staying+leastRefused <= room {
		s.t.Errorf("%v stay in a room of %v, and one of %v was refused", staying, room, leastRefused)
	}
}
