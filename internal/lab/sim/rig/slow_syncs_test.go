package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/backup"
	"headroom/internal/core/plan"
	"headroom/internal/lab/sim/world"
)

func TestARefillIsNotPacedByTheEdgesSyncs(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		s.audience(edge, 12_000)
		s.awaitCaughtUp(edge)
		s.Sync = world.Span{Min: 40 * time.Millisecond}
		keeper := s.Machines[s.Plan().Nodes[edge].Backups[0]]
		keeper.Kill()
		keeper.Disk.Corrupt(copyOf(edge))
		s.Start(keeper.ID)
		// The book and its events take 10 MB, which is 12 s at one slice in each sync.
		s.within(6*time.Second, "the backup has a whole copy", func() bool {
			frames := keeper.Disk.Synced(copyOf(edge))
			return len(frames) > 0 && backup.Whole(frames[len(frames)-1])
		})
	})
}
