package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
)

// In these stories the topology changes what an earlier start made of its disk.

func TestTrustThatWasWithdrawnWhileTheEdgeWasOffIsNoProof(t *testing.T) {
	for name, c := range map[string]struct{ restarted, planHeld bool }{
		"the plan comes first":           {},
		"a steward comes first":          {planHeld: true},
		"after a start that was cut off": {restarted: true},
	} {
		t.Run(name, func(t *testing.T) {
			evening(t, plan.TrustAlways, func(s *stage) {
				edge := s.outsider()
				heal, m := s.stock(edge, 3), s.Machines[edge]
				s.Run(2 * time.Second)
				snapshot := m.Disk.Image()
				ids := s.viewers(edge, 2)
				m.PowerOff()
				net := placement.Topology(s.Plan())
				net.TrustDisk = plan.TrustNever
				for i := range net.Edges {
					net.Edges[i].TrustDisk = plan.TrustNever
				}
				next, _, err := placement.Change(s.Plan(), net, s.Time())
				if err != nil {
					s.fatalf("%v", err)
				}
				s.propose(next)
				s.Run(2 * time.Second)
				m.Disk.RollBack(snapshot)
				s.Check.Excuse(edge)
				if c.restarted {
					s.Start(edge)
					s.Run(time.Second)
					s.stop(edge)
				}
				heal()
				s.Net.Blocked = func(_, to unit.NodeID, m wire.Message) bool {
					return c.planHeld && to == edge && is[*wire.NewPlan](m)
				}
				s.Start(edge)
				s.expectHeld(edge, ids)
			})
		})
	}
}

func TestADoubtThatHasRunOutDoesNotReturnWithALongerMaxTTL(t *testing.T) {
	untrusted := func() *topology.Topology {
		net := network()
		net.TrustDisk = plan.TrustNever
		return net
	}
	scriptOn(t, untrusted, 1, func(s *stage) {
		edge := s.bystander()
		s.Machines[edge].PowerOff()
		s.Start(edge)
		s.within(5*time.Second, "it is in doubt", s.inStage(edge, view.InDoubt))
		s.Run(2 * (maxTTL + lease))
		s.change(func(net *topology.Topology) { net.MaxTTL = eveningTTL })
		s.stop(edge)
		s.Start(edge)
		s.within(5*time.Second, "it is ready", s.ready(edge))
		if a := s.ask(edge, call.Request{Op: call.Get, ID: "unknown"}); a.Outcome != call.NotFound {
			s.failf(check.NeedlessDoubt, "after a clean restart an unknown id reads as %+v", a)
		}
	})
}
