package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/plan"
)

func TestAProcessWhoseMonotonicClockWentBackIsStillHeard(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.bystander()
		m := s.Machines[edge]
		for _, shift := range []time.Duration{time.Hour, -time.Hour} {
			m.Kill()
			m.ShiftClock(shift)
			s.Start(edge)
			s.Run(3 * time.Second)
		}
		s.obtain(2*time.Second, "an admit that needs a refill", edge, s.request("out", most, time.Hour))
	})
}
