package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
)

func TestAnEarlierMaxTTLCountsUntilItHasLapsed(t *testing.T) {
	for name, lapsed := range map[string]bool{"before": false, "after": true} {
		t.Run(name, func(t *testing.T) {
			const high, low = time.Minute, 2 * time.Second
			scriptOn(t, func() *topology.Topology { n := network(); n.MaxTTL, n.Lease = high, low; return n }, 1, func(s *stage) {
				s.changeAnyway(func(n *topology.Topology) { n.MaxTTL, n.Edges[0].TrustDisk = low, plan.TrustNever })
				s.propose(placement.Amend(s.Plan(), func(next *plan.Plan) { next.ReachEnds = s.Time().Add(next.Reach) }))
				if s.Run(2 * time.Second); lapsed {
					s.Run(high + low)
				}
				edge := unit.NodeID(0)
				s.Machines[edge].PowerOff()
				s.Run(2 * time.Second)
				s.refound(s.Plan().Links[core].Steward, edge)
				s.Start(edge)
				s.Run(10 * time.Second)
				if fenced, doubts := s.Books(core).Fenced > 0, s.Check.Edge(edge).DoubtUntil > s.Time(); fenced == lapsed || doubts == lapsed {
					s.fatalf("the link is fenced: %v, and the edge is in doubt: %v", fenced, doubts)
				}
			})
		})
	}
}

// The date has passed although a long reservation is live, as when a newer plan spreads to nodes that were put back and have admitted.
func TestKnownIssueASilentEdgeThatWasPutBackToALapsedMaxTTLIsFencedTooBriefly(t *testing.T) {
	long := func() *topology.Topology { n := network(); n.MaxTTL = time.Hour; return n }
	knownBreach(t, long, check.Outlasts, func(s *stage, lapsed bool) {
		s.bookMost()
		s.changeAnyway(func(n *topology.Topology) { n.MaxTTL = 2 * time.Second })
		if lapsed {
			s.propose(placement.Amend(s.Plan(), func(next *plan.Plan) { next.ReachEnds = s.Time() }))
		}
		s.Run(2 * time.Second)
		s.Machines[holder].Pause()
		s.Run(2 * time.Second)
		next, err := placement.Refound(s.Plan(), s.Plan().Links[core].Steward, []unit.NodeID{holder}, s.Time())
		if err != nil {
			s.fatalf("%v", err)
		}
		s.propose(next)
		s.Run(5 * time.Second)
	})
}
