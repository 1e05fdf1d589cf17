package rig_test

import (
	"testing"
	"time"
)

// This is expected to fail. The old machine has heard of no replacement, and home gives the later start the higher number.
func TestKnownIssueAnEdgeThatWasReplacedWhileOffEvictsItsReplacement(t *testing.T) {
	knownBreach(t, village, refused, func(s *stage, boots bool) {
		e := s.estrange()
		old := e.Machines[e.id]
		e.loseTail(func() {})
		if boots {
			e.StartOn(old)
		}
		e.Run(30 * time.Second)
		e.promise(e.Machines[e.id].Up(), refused, "the replacement has exited")
	})
}
