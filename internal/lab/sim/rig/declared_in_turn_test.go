package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/lab/sim/check"
)

// survivesDeclarations stops each member of the Arbiter in turn, declares its folder put back, and starts it after a time.
// It reports whether the ledger lives on. The disks are sound, since the checker would object to an old ledger as soon as it led.
func (s *stage) survivesDeclarations(away time.Duration) bool {
	_, before, _ := s.Leader(plan.Arbiter)
	for _, id := range before.Voters {
		s.stop(id)
		s.Machines[id].Disk.PutBack = true
		s.Check.Excuse(id)
		s.Run(away)
		s.Start(id)
		s.Run(3 * time.Second)
	}
	_, _, led := s.Leader(plan.Arbiter)
	return led
}

func TestFoldersThatAreDeclaredPutBackInTurnLeaveNoLedger(t *testing.T) {
	scriptOn(t, eveningNetwork(plan.TrustNever), 3, func(s *stage) {
		if s.survivesDeclarations(0) {
			s.failf(check.Overbooked, "the steward leads, although all of its members were declared put back")
		}
	})
}

func TestKnownIssueADeclarationIsLostIfItsMemberHasBeenReplaced(t *testing.T) {
	knownIssue(t, eveningNetwork(plan.TrustNever)(), func(s *stage) bool { return s.survivesDeclarations(13 * time.Second) })
}
