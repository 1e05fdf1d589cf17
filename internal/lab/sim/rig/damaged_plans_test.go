package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/planlog"
	"headroom/internal/core/unit"
)

// servingOnDamagedPlans returns an edge that has started with a damaged log of plans, and whose fence has been ended.
func (s *stage) servingOnDamagedPlans() unit.NodeID {
	edge := s.outsider()
	s.viewers(edge, 1)
	s.Machines[edge].PowerOff()
	s.Machines[edge].Disk.Corrupt(planlog.ID)
	s.Start(edge)
	s.Run(5 * time.Second)
	s.keepRestored(edge)
	s.expectNoFence()
	s.viewers(edge, 1)
	return edge
}

func TestDamageToTheLogOfPlansCostsOneFence(t *testing.T) {
	scriptOn(t, eveningNetwork(plan.TrustNever), 3, func(s *stage) {
		edge := s.servingOnDamagedPlans()
		for _, life := range []time.Duration{5 * time.Second, 0, 5 * time.Second} {
			s.Machines[edge].Kill()
			s.Start(edge)
			s.Run(life)
			s.expectNoFence()
		}
	})
}

func TestACrashCostsNoFenceOnceANewerPlanHasReplacedADamagedLog(t *testing.T) {
	scriptOn(t, eveningNetwork(plan.TrustNever), 3, func(s *stage) {
		edge := s.servingOnDamagedPlans()
		s.changeAnyway(func(net *topology.Topology) { net.Lease *= 2 })
		s.Machines[edge].Kill()
		s.Start(edge)
		s.Run(5 * time.Second)
		s.expectNoFence()
	})
}

func TestNewDamageToTheLogOfPlansIsNotHiddenByACrash(t *testing.T) {
	scriptOn(t, eveningNetwork(plan.TrustNever), 3, func(s *stage) {
		edge := s.servingOnDamagedPlans()
		m := s.Machines[edge]
		s.changeAnyway(func(net *topology.Topology) { net.Lease *= 2 })
		s.Run(5 * time.Second)
		m.Kill()
		m.Disk.Corrupt(planlog.ID)
		s.Start(edge)
		m.Kill()
		s.Start(edge)
		s.within(5*time.Second, "its quota is fenced", func() bool { return s.Books(core).Fenced > 0 })
	})
}
