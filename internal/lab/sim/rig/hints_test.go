package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

func TestAHintDrawsOnTheOtherBlocksOfASplitLinkAndGivesWayToThem(t *testing.T) {
	scriptOn(t, busyNetwork, 2, func(s *stage) {
		s.redeal(northSteward, southSteward)
		s.awaitDealt(10*time.Second, allEdges...)
		for _, asker := range []unit.NodeID{0, 11} {
			s.Run(3 * time.Second)
			r := s.request("out", 6*unit.Gbps, time.Second)
			s.Hint(s.Machines[0], r)
			s.Run(200 * tick)
			if asker != 0 {
				r.Wait = 200 * tick
			}
			if a := s.ask(asker, r); a.Outcome != call.OK {
				s.fatalf("n%d is answered %+v", asker, *a)
			}
		}
	})
}
