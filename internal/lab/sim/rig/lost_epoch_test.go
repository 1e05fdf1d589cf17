package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// loseFirstCheckIn clones the only steward machine. The original checks a new edge in, and is powered off before the clone starts.
// The edge gets no statement from the original, so it is no witness. It does get a standing that names its epoch.
func (s *stage) loseFirstCheckIn() (added unit.NodeID) {
	s.edit(addEdge)
	s.Run(time.Second)
	id := s.Plan().Hosts()[0]
	original := s.Machines[id]
	image := original.Disk.Image()
	clone := s.Replace(id)
	clone.Disk.RollBack(image)
	added = s.Grow()[0].ID
	clone.Shuns = s.Others()
	checkedIn := false
	s.Net.Blocked = func(_, to unit.NodeID, m wire.Message) bool {
		parts := []wire.Message{m}
		if bundle, ok := m.(*wire.Bundle); ok {
			parts = bundle.Parts
		}
		lost := false
		for _, part := range parts {
			standing, ok := part.(*wire.Standing)
			namesEpoch := to == added && ok && standing.Epoch != 0
			checkedIn = checkedIn || namesEpoch
			lost = lost || to == added && is[*wire.Statement](part)
		}
		return lost
	}
	s.Start(added)
	s.within(5*time.Second, "the original names the edge's epoch", func() bool { return checkedIn })
	s.Run(10 * tick)
	original.PowerOff()
	s.Net.Blocked, clone.Shuns = nil, nil
	s.Start(id)
	s.expectLeader(plan.Arbiter)
	return added
}

func TestAnEdgeThatHeardAnEpochWhichItsStewardLostIsCheckedIn(t *testing.T) {
	forgetful(t, 1, func(s *stage) {
		s.within(10*time.Second, "the edge is ready", s.ready(s.loseFirstCheckIn()))
	})
}

func TestARestartChecksInAnEdgeThatHeardAnEpochWhichItsStewardLost(t *testing.T) {
	forgetful(t, 1, func(s *stage) {
		added := s.loseFirstCheckIn()
		s.Machines[added].Kill()
		s.Start(added)
		s.within(10*time.Second, "the edge is ready", s.ready(added))
	})
}
