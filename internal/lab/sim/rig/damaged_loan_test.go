package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/view"
)

func TestABackupThatFoundDamageLendsItsNextCopy(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		ids, keepers := s.viewers(edge, 3), s.Plan().Nodes[edge].Backups
		s.AwaitBackups(backupLimit)
		s.stop(edge)
		s.Machines[keepers[0]].Disk.Corrupt(copyOf(edge))
		s.Replace(edge)
		s.Start(edge)
		s.within(5*time.Second, "it inherits the sound copy", s.inStage(edge, view.Serving))
		s.AwaitBackups(backupLimit)

		s.Machines[keepers[1]].PowerOff()
		s.stop(edge)
		s.Replace(edge)
		s.Start(edge)
		s.within(5*time.Second, "it inherits the new copy", s.inStage(edge, view.Serving))
		s.expectOrdinary(edge, ids)
	})
}
