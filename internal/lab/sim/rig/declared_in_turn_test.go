package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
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

func TestDeclarationsCountAlthoughTheirMembersHaveBeenReplaced(t *testing.T) {
	scriptOn(t, eveningNetwork(plan.TrustNever), 3, func(s *stage) {
		if s.survivesDeclarations(13 * time.Second) {
			s.failf(check.Overbooked, "the steward leads, although all of its members were declared put back")
		}
	})
}

// replaceMembers has so many members of the Arbiter replaced for their silence, and leaves them stopped.
func (s *stage) replaceMembers(count int) []unit.NodeID {
	_, before, _ := s.Leader(plan.Arbiter)
	for _, id := range before.Voters[:count] {
		s.stop(id)
		s.within(20*time.Second, "it is replaced", func() bool {
			_, v, led := s.Leader(plan.Arbiter)
			return led && !slices.Contains(v.Voters, id)
		})
	}
	return before.Voters[:count]
}

func TestOnlyAMajorityOfFormerMembersVoidsALedger(t *testing.T) {
	scriptOn(t, eveningNetwork(plan.TrustNever), 3, func(s *stage) {
		former := s.replaceMembers(3)
		for i, id := range former {
			s.Machines[id].Disk.PutBack = true
			s.Check.Excuse(id)
			s.Start(id)
			s.Run(5 * time.Second)
			if _, _, led := s.Leader(plan.Arbiter); led != (i < 2) {
				s.failf(check.Overbooked, "after %d of five were declared, it is %v that the steward leads", i+1, led)
			}
		}
	})
}

func TestDeclarationsOfMembersThatLeftLongAgoVoidNothing(t *testing.T) {
	script(t, func(s *stage) {
		former := s.replaceMembers(3)
		s.Run(maxTTL + lease + time.Second)
		for _, id := range former {
			s.Machines[id].Disk.PutBack = true
			s.Check.Excuse(id)
			s.Start(id)
		}
		s.Run(5 * time.Second)
		if _, _, led := s.Leader(plan.Arbiter); !led {
			s.failf(check.Stuck, "the steward has stopped")
		}
	})
}
