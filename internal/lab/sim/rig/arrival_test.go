package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
)

// The power fails just as the folder stops counting as a copy.
func TestAMovedReplicaIsStillSetAsideAfterAPowerCutAtItsFirstStart(t *testing.T) {
	script(t, func(s *stage) {
		member := s.leaderOf(core)
		s.stop(member)
		m := s.Move(member)
		s.Net.Blocked = func(_, to unit.NodeID, m wire.Message) bool { return to == member && m.Class() == wire.ClassRaft }
		s.Start(member)
		hosted := s.Node(member).Hosted()
		if len(hosted) == 0 || !s.Await(3*time.Second, 10*time.Microsecond, func() bool { return m.Disk.Binding().Origin == disk.Own }) {
			s.fatalf("n%d hosts %v, and must bind its disk", member, hosted)
		}
		m.Crash(func(disk.LogID, int) int { return 0 })

		s.Start(member)
		s.Run(time.Second)
		for _, id := range hosted {
			// Only a replica that is set aside waits for its own node.
			if v, kept := s.Node(member).Steward(id, false); kept && !slices.Contains(v.WaitsFor, member) {
				s.failf(check.LedgersDiffer, "n%d has forgotten that its replica of s%d came in a copy", member, id)
			}
		}
		s.Net.Blocked = nil
		s.conclude()
	})
}
