package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// stopBeforeHome cuts an edge's power, and stops its next start before that has reached home.
func (s *stage) stopBeforeHome(edge unit.NodeID) {
	s.Machines[edge].PowerOff()
	defer s.Isolate([]unit.NodeID{edge})()
	s.Start(edge)
	if s.Run(time.Second); !s.stopKeeps(edge) {
		s.fatalf("the stop does not say to keep the folder")
	}
}

func TestAFolderThatIsMovedBeforeItsStartHasReachedHomeContinues(t *testing.T) {
	evening(t, plan.TrustAlways, func(s *stage) {
		edge := s.outsider()
		ids := s.viewers(edge, 3)
		s.stopBeforeHome(edge)
		s.Move(edge)
		s.Start(edge)
		s.expectBook(5*time.Second, edge, ids)
		if s.Books(core).Fenced > 0 {
			s.fatalf("the quota is fenced")
		}

		ids = append(ids, s.viewers(edge, 1)...)
		s.Machines[edge].PowerOff()
		s.Move(edge)
		s.Start(edge)
		s.expectBook(5*time.Second, edge, ids)
		if s.Books(core).Fenced == 0 {
			s.fatalf("that start's word has vouched for the run after it too")
		}
	})
}
