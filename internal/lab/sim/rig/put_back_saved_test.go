package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/world"
)

func TestAPutBackCountsAsSavedOnlyOnceTheDiskHasIt(t *testing.T) {
	scriptOn(t, withMachines(1, 2, 3), 3, func(s *stage) {
		for _, id := range []unit.NodeID{s.outsider(), s.leaderOf(core)} {
			m, heal := s.Machines[id], s.Isolate([]unit.NodeID{id})
			m.Disk.SetHealth(world.Stalled)
			s.Check.Excuse(id)
			var saved func() bool
			m.Do(func() {
				s.Node(id).DeclarePutBack()
				saved = s.Node(id).WatchSaves()
			})
			if s.Run(time.Second); saved() {
				s.fatalf("the stalled disk of n%d counts as having saved it", id)
			}
			m.Disk.SetHealth(world.Healthy)
			s.within(time.Second, "it is saved with no peer in reach", saved)
			heal()
		}
	})
}
