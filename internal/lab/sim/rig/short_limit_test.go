package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

// The ledger's copy of the edge's quota has two deadlines, and neither part covers the use by itself.
func TestANewLimitThatABrokenEdgeHasNotHeardOfCoversItsShortAndLongSessions(t *testing.T) {
	short := func() *topology.Topology {
		net := outposts(plan.TrustNever)()
		net.ShortTTL, net.TrustDisk = 10*time.Second, plan.TrustNever
		return net
	}
	scriptOn(t, short, 2, func(s *stage) {
		edge := s.outsider()
		s.Machines[edge].PowerOff()
		s.Check.Excuse(edge)
		s.Start(edge)
		s.within(5*time.Second, "the edge breaks", s.inStage(edge, view.InDoubt))
		long, brief := s.request("out", unit.Gbps, outpostTTL), s.request("out", unit.Gbps, 10*time.Second)
		s.obtain(2*time.Second, "a long session starts", edge, long)
		s.Run(30 * time.Second) // The edge lowers its long allowance.
		s.obtain(2*time.Second, "a short one starts", edge, brief)
		s.Run(time.Second)
		s.delay(time.Hour, func(_, to unit.NodeID, m wire.Message) bool {
			return to == edge && slices.ContainsFunc(wire.Parts(m), func(part wire.Message) bool {
				_, states := part.(*wire.Statement)
				return states
			})
		})
		s.enactEverywhere(s.edited(func(net *topology.Topology) {
			net.Classes = []plan.Class{{Name: "call", UpTo: plan.Whole}, {Name: "tv", UpTo: 60 * plan.Percent}}
		}), nil)
		s.Run(500 * time.Millisecond)
		if a := s.get(edge, brief.ID); a.Outcome != call.OK || a.Reservation.Unconfirmed {
			s.fatalf("the short session reads as %+v", a)
		}
	})
}
