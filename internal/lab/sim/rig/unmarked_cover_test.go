package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/plan"
)

// At the lowest version the log does not mark what was confirmed after a break, so a later process must count all that it restored.
func TestWhatWasConfirmedWithoutAMarkStillCountsAfterARestart(t *testing.T) {
	scriptOn(t, untrustedRanks(plan.Whole), 2, func(s *stage) {
		ids := s.hold(0, 20, "tv", viewerRate)
		s.Machines[0].PowerOff()
		s.Start(0)
		s.Run(5 * time.Second)
		s.confirm(0, ids...)
		s.Machines[0].Kill()
		s.Start(0)
		s.Run(5 * time.Second)
		s.hold(0, 20, "tv", viewerRate)
		s.Run(5 * time.Second)
		if held := s.Books(core).Quota; held < 40*viewerRate {
			s.fatalf("the edge has confirmed %v, and the books hold %v", 40*viewerRate, held)
		}
	}, func(s *stage) { s.FoundAt(plan.BaseFeatures) })
}
