package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// loseFirstCheckIn clones the only steward machine. The original checks a new edge in, and is powered off before the clone starts.
// The edge gets no statement from the original, so it is no witness. It may get a standing that names its epoch.
func (s *stage) loseFirstCheckIn(hearsEpoch bool) (added unit.NodeID) {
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
			lost = lost || to == added && is[*wire.Statement](part) || namesEpoch && !hearsEpoch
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

func TestKnownIssueAnEdgeThatHeardAnEpochWhichItsStewardLostIsNotCheckedIn(t *testing.T) {
	knownBreach(t, func() *topology.Topology { return oneLinkWith(1) }, refused, func(s *stage, hearsEpoch bool) {
		added := s.loseFirstCheckIn(hearsEpoch)
		s.promise(s.Await(time.Minute, tick, s.ready(added)), refused, "the edge still waits to be checked in")
	})
}

func TestARestartChecksInAnEdgeThatHeardAnEpochWhichItsStewardLost(t *testing.T) {
	forgetful(t, 1, func(s *stage) {
		added := s.loseFirstCheckIn(true)
		s.Machines[added].Kill()
		s.Start(added)
		s.within(10*time.Second, "the edge is ready", s.ready(added))
	})
}
