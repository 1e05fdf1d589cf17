package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
)

// The plan has retired an edge whose reservation is live, as when a newer plan spreads to nodes that were put back and have admitted.
func TestKnownIssueAnEdgeThatWasPutBackToBeforeItsRetirementIsNotFenced(t *testing.T) {
	long := func() *topology.Topology { n := network(); n.MaxTTL = time.Hour; return n }
	knownBreach(t, long, check.EarlyReclaim, func(s *stage, retired bool) {
		s.bookMost()
		s.drainHolder()
		s.Machines[holder].Pause()
		s.Run(2 * time.Second)
		if retired {
			next, err := placement.Retire(s.Plan(), holder)
			if err != nil {
				s.fatalf("%v", err)
			}
			s.propose(next)
			s.Run(2 * time.Second)
		}
		next, err := placement.Refound(s.Plan(), s.Plan().Links[core].Steward, []unit.NodeID{holder}, s.Time())
		if err != nil {
			s.fatalf("%v", err)
		}
		s.propose(next)
		s.Run(5 * time.Second)
	})
}
