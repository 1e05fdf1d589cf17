package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

func TestAdmitsReachBackupsWhoseReceiptsAreHeldUp(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		s.Net.Blocked = func(_, to unit.NodeID, m wire.Message) bool { return to == edge && is[*wire.Receipt](m) }
		ids := s.viewers(edge, 1)
		s.Run(4 * time.Second)
		ids = append(ids, s.viewers(edge, 3)...)
		s.Run(100 * time.Millisecond)
		s.Net.Blocked = nil
		s.expectRestored(edge, ids)
	})
}
