package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
)

func (s *stage) arbiterLeads() bool {
	_, _, led := s.Leader(plan.Arbiter)
	return led
}

// The canvass after the power loss cannot end while an edge is dark, but the other edges have given their promises.
func TestAMovedLoneMemberIsNotDeposedByItsOwnBar(t *testing.T) {
	forgetful(t, 1, func(s *stage) {
		member := s.Plan().Hosts()[0]
		s.cutPower([]unit.NodeID{rival, member})
		s.Start(member)
		s.Run(2 * time.Second)
		s.stop(member)
		m := s.Move(member)
		s.Start(member)
		s.Run(2 * time.Second)
		m.Do(func() { s.Node(member).VouchForReplicas() })
		s.Run(10 * time.Second)
		if !s.arbiterLeads() {
			s.fatalf("the steward has no leader after the operator's word")
		}
		s.bookMost()
	})
}

func TestALoneMemberBarsADrainingNodeButDoesNotNeedIt(t *testing.T) {
	forgetful(t, 1, func(s *stage) {
		member, barred := s.Plan().Hosts()[0], false
		next, err := placement.Survey{}.Drain(s.Plan(), rival, s.Time())
		if err != nil {
			s.fatalf("%v", err)
		}
		s.propose(next)
		s.Run(2 * time.Second)
		s.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool {
			notice, ok := m.(*wire.RaftTestimony)
			barred = barred || ok && from == rival && notice.Bar.Term > 0
			return false
		}
		for _, off := range [][]unit.NodeID{{member}, {member, rival}} {
			s.cutPower(off)
			s.Start(member)
			s.within(5*time.Second, "it leads again", s.arbiterLeads)
			if !barred {
				s.failf(check.Overbooked, "the draining edge would still heed an earlier leader")
			}
		}
	})
}
