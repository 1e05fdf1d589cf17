package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/disk"
)

// A disk that has lost its age counts as older than any sound one but the first.
func TestKnownIssueADamagedSuccessorGivesWayToASecondMachine(t *testing.T) {
	knownBreach(t, network, refused, func(s *stage, damaged bool) {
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
		s.promise(next.Up(), refused, "the replacement has been evicted")
	})
}

// A folder whose stamp is damaged looks like this.
func TestKnownIssueAnOldMachineThatPassesForACopyEvictsItsSuccessor(t *testing.T) {
	knownBreach(t, network, refused, func(s *stage, copied bool) {
		old, next := s.succeed(s.Others(s.leaderOf(core))[0])
		s.Run(3 * time.Second)
		if copied {
			old.Disk.Restore(old.Disk.Image())
		}
		s.StartOn(old)
		s.Run(5 * time.Second)
		s.promise(next.Up(), refused, "the replacement has been evicted")
	})
}
