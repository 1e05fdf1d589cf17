package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/serve/operator"
)

// The steward has turned the later fence into quota, and has yet to hear the order for the earlier one,
// which lapses before the kept reservation expires. The checker fails the story if that quota becomes slack.
func TestAFenceThatLapsesFirstDoesNotCoverWhatIsKept(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		reboot := func() {
			s.Run(time.Second)
			s.Machines[edge].PowerOff()
			s.Start(edge)
			s.within(5*time.Second, "it is ready", s.ready(edge))
			s.Run(time.Second)
		}
		s.obtain(2*time.Second, "a brief admit", edge, s.request("out", unit.Gbps, time.Second/2))
		s.Machines[edge].PowerOff()
		reboot()
		earlier, reach := s.Check.Edge(edge).Fences[0].Name, s.Plan().MaxTTL+s.Plan().Lease
		s.changeAnyway(func(n *topology.Topology) { n.MaxTTL = 2 * reach })
		kept := s.request("out", 25*unit.Mbps, reach+time.Minute)
		s.obtain(5*time.Second, "an admit that outlasts the fence", edge, kept)
		reboot()

		s.Net.Blocked = func(_, _ unit.NodeID, m wire.Message) bool {
			report, ok := m.(*wire.Report)
			return ok && report.EndFences != nil && slices.Contains(report.EndFences.Fences, earlier)
		}
		accepted := func(err error) {
			if err != nil {
				s.fatalf("the order is refused: %v", err)
			}
		}
		fenced := s.Books(core).Fenced
		s.EndChosenFences(edge, operator.FenceChoice{KeepRestored: true}, false, accepted)
		if !s.Await(time.Second, tick/100, func() bool { return s.Books(core).Fenced < fenced }) {
			s.fatalf("the later fence does not end")
		}
		s.EndFences(edge, true, accepted)
		s.Run(time.Second)
		if shown := s.Check.Edge(edge); !shown.EndingFences || len(shown.Fences) != 1 {
			s.fatalf("the order should be waiting for the earlier fence alone: %+v", shown)
		}

		s.Net.Blocked = nil
		s.within(5*time.Second, "the order is carried out", func() bool { return s.Books(core).Fenced == 0 && !s.Check.Edge(edge).EndingFences })
		s.expectOrdinary(edge, []string{kept.ID})
	})
}
