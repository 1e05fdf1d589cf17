package rig_test

import (
	"testing"
	"time"

	"headroom/internal/lab/sim/check"
)

// A start cannot reach a leader that has its own name.
func TestAnOldMachineThatLeadsItsHomeMakesWay(t *testing.T) {
	keptEitherWay(t, village, func(s *stage, leads bool) {
		id := s.leaderOf(core)
		if !leads {
			id = s.Others(id)[0]
		}
		old := s.Machines[id]
		s.StartOn(s.Replace(id))
		s.Run(5 * time.Second)
		s.promise(!old.Up() && s.Check.View(s.Machines[id]).Ready, check.Stuck, "the old machine runs on")
	})
}
