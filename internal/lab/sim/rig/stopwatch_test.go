package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/unit"
)

// The last reading of the stopwatch is committed only after the outage, but it was taken before.
func TestAStewardsOutageWithoutRestartsDelaysNoReclaim(t *testing.T) {
	script(t, func(s *stage) {
		dead := s.bystander()
		s.obtain(time.Second, "a first admit", dead, onCore(s, unit.Gbps))
		s.Machines[dead].Crash(powerLoss)
		s.Run(time.Second)
		_, horizon := s.held(dead)

		leader := []unit.NodeID{s.leaderOf(core)}
		s.Cut(s.Others(leader...), leader) // its entries reach the others, and it never hears so
		s.Run(lease / 2)
		for _, id := range s.Others() {
			s.Isolate([]unit.NodeID{id})
		}
		s.Run(horizon.Sub(s.Time()) - time.Second)
		s.HealAll()
		s.within(horizon.Sub(s.Time())+2*time.Second, "the dead edge's quota is back", func() bool {
			quota, _ := s.held(dead)
			return quota == 0
		})
	})
}
