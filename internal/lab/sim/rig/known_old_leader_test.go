package rig_test

import (
	"testing"
	"time"

	"headroom/internal/lab/sim/check"
)

// This is expected to fail. A start cannot reach a leader that has its own name.
func TestKnownIssueAReplacementWaitsWhileTheOldMachineLeadsItsHome(t *testing.T) {
	knownBreach(t, village, check.Stuck, func(s *stage, leads bool) {
		id := s.leaderOf(core)
		if !leads {
			id = s.Others(id)[0]
		}
		old := s.Machines[id]
		s.StartOn(s.Replace(id))
		s.Run(20 * time.Second)
		s.promise(!old.Up(), check.Stuck, "the old machine runs on")
	})
}
