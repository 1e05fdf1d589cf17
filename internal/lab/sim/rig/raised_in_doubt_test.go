package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/view"
)

func TestRaisingMaxTTLDuringADoubtDoesNotProlongIt(t *testing.T) {
	untrusted := func() *topology.Topology {
		net := network()
		net.TrustDisk = plan.TrustNever
		return net
	}
	scriptOn(t, untrusted, 1, func(s *stage) {
		edge := s.bystander()
		s.Machines[edge].PowerOff()
		s.Start(edge)
		s.within(5*time.Second, "it is ready", s.ready(edge))
		s.Run(time.Second)
		net := placement.Topology(s.Plan())
		net.MaxTTL = eveningTTL
		next, _, err := placement.Change(s.Plan(), net, s.Time())
		if err != nil {
			s.fatalf("%v", err)
		}
		s.propose(next)
		s.within(2*time.Second, "it has the plan, in doubt", func() bool {
			return s.Node(edge).Plan().Version == next.Version && s.inStage(edge, view.InDoubt)()
		})
		s.stop(edge)
		s.Start(edge)
		s.within(2*(maxTTL+lease), "the doubt ends", s.inStage(edge, view.Serving))
	})
}
