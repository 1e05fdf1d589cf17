package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/rig"
)

// The power fails just as the edge has saved its first frame, which is when the folder stops counting as a copy.
func TestAMovedReplicaIsStillOnTrialAfterAPowerCutAtItsFirstStart(t *testing.T) {
	script(t, func(s *stage) {
		member := s.leaderOf(core)
		s.stop(member)
		m := s.Move(member)
		s.Isolate([]unit.NodeID{member})
		s.Start(member)
		hosted := s.Node(member).Hosted()
		brought := m.Disk.Synced(rig.EdgeLog)
		edgeSaved := func() bool {
			return !slices.EqualFunc(brought, m.Disk.Synced(rig.EdgeLog), func(a, b disk.Frame) bool { return slices.Equal(a.Data, b.Data) })
		}
		if len(hosted) == 0 || !s.Await(time.Second, time.Microsecond, edgeSaved) {
			s.fatalf("n%d hosts %v, and must save its edge log", member, hosted)
		}
		m.Crash(func(disk.LogID, int) int { return 0 })

		s.Start(member)
		s.Run(time.Second)
		for _, id := range hosted {
			// Only a replica that is on trial waits for its own node.
			if v, kept := s.Node(member).Steward(id, false); kept && !slices.Contains(v.WaitsFor, member) {
				s.failf(check.LedgersDiffer, "n%d has forgotten that its replica of s%d came in a copy", member, id)
			}
		}
		s.HealAll()
		s.conclude()
	})
}
