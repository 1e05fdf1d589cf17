package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// These stories are the same to an edge as a clean restart while it is cut off, and are why that admits nothing.

func TestAnEdgeThatIsStoppedWhileCutOffCanBeRebootedWithoutAFence(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		ids := s.viewers(edge, 5)
		heal := s.stock(edge, 10)
		s.stop(edge)
		s.Machines[edge].PowerOff()
		heal()
		s.Start(edge)
		s.within(5*time.Second, "it is ready", s.ready(edge))
		s.expectOrdinary(edge, ids)
		s.expectNoFence()
	})
}

func TestAnEdgeThatIsStoppedWhileCutOffCanBeMovedAndItsOriginalStaysIdle(t *testing.T) {
	evening(t, plan.TrustAlways, func(s *stage) {
		edge := s.outsider()
		ids := s.viewers(edge, 5)
		heal := s.stock(edge, 10)
		s.stop(edge)
		original := s.Machines[edge]
		original.Unplugged = true
		heal()
		s.World.Replace(original).Disk.Restore(original.Disk.Image())
		s.Start(edge)
		s.within(5*time.Second, "the copy is ready", s.ready(edge))
		s.expectOrdinary(edge, ids)
		s.expectNoFence()

		s.StartOn(original)
		s.Run(2 * time.Second)
		for _, r := range []call.Request{s.request("out", unit.Mbps, time.Minute), {Op: call.Release, ID: ids[0]}} {
			if s.admitsOn(original, r) {
				s.fatalf("the original has done %+v, which the copy knows nothing of", r)
			}
		}
	})
}
