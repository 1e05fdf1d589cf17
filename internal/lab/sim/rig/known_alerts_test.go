package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/world"
)

func TestAStalledDiskHidesNoSuspectClock(t *testing.T) {
	scriptOn(t, withOneMachine, 1, func(s *stage) {
		s.stock(holder, 1)
		booked := s.request("out", unit.Mbps, time.Minute)
		s.obtain(time.Second, "an admit", holder, booked)
		s.Machines[holder].Clock.Step = time.Second
		s.within(10*time.Second, "the clock is suspect", func() bool { return s.Check.Edge(holder).ClockSuspect() })
		s.Machines[holder].Disk.SetHealth(world.Stalled)
		s.Ask(holder, call.Request{Op: call.Release, ID: booked.ID}, func(*call.Answer) {})
		s.within(10*time.Second, "the disk is called stalled", func() bool { return s.Check.Edge(holder).DiskStalled })
		if !s.Check.Edge(holder).ClockSuspect() {
			s.fatalf("the clock no longer reads as suspect")
		}
	})
}
