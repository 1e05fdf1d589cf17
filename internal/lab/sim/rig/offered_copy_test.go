package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// A node offers its copy unasked while its plan does not make it the edge's backup. The edge's plan may do so, then or later.
func TestAnEdgeStartsAfterReadingItsBackupsCopiesBeforeTheirReceipts(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		m, ids := s.Machines[edge], s.viewers(edge, 3)
		s.Run(3 * time.Second)
		m.PowerOff()
		m.Disk.Wipe()
		s.Check.Excuse(edge)

		blocked := s.Net.Blocked
		s.Net.Blocked = func(_, to unit.NodeID, sent wire.Message) bool { return to == edge && is[*wire.Receipt](sent) }
		s.Start(edge)
		for _, backup := range s.Plan().Nodes[edge].Backups {
			m.Do(func() { s.Node(edge).Receive(backup, &wire.FormerCopy{Has: s.BackedUp(edge, backup)}) })
		}
		s.Run(time.Second)
		s.Net.Blocked = blocked

		s.within(5*time.Second, "it is ready", s.ready(edge))
		s.expectHeld(edge, ids)
	})
}
