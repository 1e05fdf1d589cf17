package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/disk"
)

func TestADamagedSuccessorDoesNotGiveWayToASecondMachine(t *testing.T) {
	keptEitherWay(t, network, func(s *stage, damaged bool) {
		id := s.Others(s.leaderOf(core))[0]
		s.succeed(id)
		s.Run(3 * time.Second)
		old, next := s.succeed(id)
		s.Run(3 * time.Second)
		if next.PowerOff(); damaged {
			next.Disk.Corrupt(disk.LogID{Kind: disk.Hosting})
		}
		s.StartOn(next)
		s.Run(10 * time.Second)
		s.StartOn(old)
		s.Run(5 * time.Second)
		s.promise(next.Up() && !old.Up(), refused, "the replacement has been evicted")
	})
}

// A folder whose stamp is damaged looks like this.
func TestAnOldMachineThatPassesForACopyStaysOut(t *testing.T) {
	keptEitherWay(t, network, func(s *stage, copied bool) {
		old, next := s.succeed(s.Others(s.leaderOf(core))[0])
		s.Run(3 * time.Second)
		if copied {
			old.Disk.Restore(old.Disk.Image())
		}
		s.StartOn(old)
		s.Run(5 * time.Second)
		s.promise(next.Up() && !old.Up() && s.Check.Counts.Breaks == 1, refused, "the replacement has been evicted")
	})
}

// The copy is as old as its original only until it has served.
func TestACopyOfAnEarlierFolderOutranksTheMachineThatItReplaces(t *testing.T) {
	scriptOn(t, network, 2, func(s *stage) {
		first, second := s.succeed(s.Others(s.leaderOf(core))[0])
		s.Run(3 * time.Second)
		second.PowerOff()
		third := s.Replace(first.ID)
		third.Disk.Restore(first.Disk.Image())
		s.StartOn(third)
		s.within(5*time.Second, "the copy serves", func() bool { return s.Check.View(third).Ready })
		s.Run(3 * time.Second)
		s.StartOn(second)
		s.Run(5 * time.Second)
		s.promise(third.Up() && !second.Up() && s.Check.Counts.Breaks == 2, refused, "the copy has been evicted")
	})
}
