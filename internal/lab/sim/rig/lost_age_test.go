package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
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

// The edge has yet to rest on the copy, since home has not checked it in.
func TestACopyThatAwaitsItsHomeOutranksItsOriginal(t *testing.T) { copyOutranksOriginal(t, false) }

func TestACopyThatAwaitsItsHomeOutranksItsDamagedOriginal(t *testing.T) {
	copyOutranksOriginal(t, true)
}

func copyOutranksOriginal(t *testing.T, damaged bool) {
	scriptOn(t, network, 2, func(s *stage) {
		old := s.Machines[s.Others(s.leaderOf(core))[0]]
		s.stop(old.ID)
		next := s.Replace(old.ID)
		if next.Disk.Restore(old.Disk.Image()); damaged {
			old.Disk.Corrupt(disk.LogID{Kind: disk.Hosting})
		}
		mend := s.loseMessages(func(from, _ unit.NodeID, m wire.Message) bool { return from == old.ID && is[*wire.TakeNumber](m) })
		s.StartOn(next)
		s.Run(3 * time.Second)
		s.StartOn(old)
		s.Run(3 * time.Second)
		mend()
		s.Run(5 * time.Second)
		s.promise(s.Check.View(next).Ready && !old.Up(), refused, "the copy has been evicted")
	})
}

// This is expected to fail. With its age lost, the old machine looks like a damaged successor beside an earlier machine that is off.
func TestKnownIssueADamagedOldHalfEvictsASuccessorThatWasOff(t *testing.T) {
	knownBreach(t, pairedNetwork(plan.TrustAlways), refused, func(s *stage, damaged bool) {
		c := coupleOn(s)
		old := c.own
		old.PowerOff()
		c.replaceHalf(&c.own)
		if c.own.PowerOff(); damaged {
			old.Disk.Corrupt(disk.LogID{Kind: disk.Hosting})
		}
		c.StartOn(old)
		c.Net.Connect(old, c.standby)
		c.Run(8 * time.Second)
		c.StartOn(c.own)
		c.Run(8 * time.Second)
		c.promise(c.own.Up(), refused, "the replacement has been evicted")
	})
}
