package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

// Chaos tells these stories only once in some hundreds of seeds, if at all.

func TestAGrantThatOutlivesItsIncarnationIsNotSpent(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		m := s.Machines[edge]
		earlier := s.request("out", most, time.Hour) // With this the totals of its epoch pass any that the next will have.
		s.obtain(2*time.Second, "an admit", edge, earlier)
		s.ask(edge, call.Request{Op: call.Release, ID: earlier.ID})
		s.within(time.Minute, "the quota is returned", func() bool { return s.Share(edge, core).Quota < most/10 })
		s.Net.Ordered, m.LagIn = false, 20*time.Second
		s.ask(edge, s.request("out", most, time.Hour))
		s.Run(200 * time.Millisecond)
		m.PowerOff()
		m.LagIn = 0
		s.Start(edge)
		s.within(10*time.Second, "the edge is ready", s.ready(edge))
		s.endEveryFence(edge)
		s.Run(10 * time.Second)
		before := s.Share(edge, core).Quota
		s.Run(10 * time.Second)
		if after := s.Share(edge, core).Quota; after > before {
			s.fatalf("the late grants raise its quota from %d kbps to %d", before, after)
		}
	})
}

func TestAWallClockThatIsSetBackRevivesNothing(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge, r := s.outsider(), s.request("out", unit.Mbps, 5*time.Second)
		s.obtain(2*time.Second, "an admit", edge, r)
		s.Machines[edge].Clock.Step = -time.Minute
		s.Run(r.TTL + 5*time.Second)
		s.expectOutcome(edge, call.Request{Op: call.Get, ID: r.ID}, call.NotFound)
	})
}

// An edge's report would stop such a leader too. Here those that know of the grant only testify.
func TestTestimonyAloneKeepsAStewardThatWasPutBackFromLeading(t *testing.T) {
	forgetful(t, 1, func(s *stage) {
		machine := s.Plan().Hosts()[0]
		putBack, heal := s.snapshot(machine), s.Isolate([]unit.NodeID{rival})
		s.bookMost()
		putBack()
		heal()
		s.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool {
			return from != rival && from != machine && !slices.ContainsFunc(wire.Parts(m), func(part wire.Message) bool {
				_, isPong := part.(*wire.Pong)
				return isPong || part.Class() == wire.ClassRaft
			})
		}
		s.Start(machine)
		s.expectNoRoom()
	})
}

func TestAMemberThatWasPausedLeadsWithARightStopwatch(t *testing.T) {
	forgetful(t, 3, func(s *stage) {
		leader, _, _ := s.Leader(plan.Arbiter)
		for _, id := range s.Plan().Hosts() {
			if id != leader {
				s.Machines[id].Pause()
				s.Run(10 * time.Second)
				s.Machines[id].Resume()
				s.Run(time.Second)
			}
		}
		s.bookMost()
		s.Machines[leader].Kill()
		s.obtain(5*time.Second, "another member grants", rival, s.request("out", (capacity-most)/2, time.Hour))
	})
}

func TestACopyOfATrustedDiskSpendsNothingOfItsOriginals(t *testing.T) {
	evening(t, plan.TrustAlways, func(s *stage) {
		edge := s.outsider()
		heal, original := s.stock(edge, 40), s.Machines[edge]
		original.Unplugged = true
		heal()
		s.Replace(edge).Disk.Restore(original.Disk.Image())
		s.Start(edge)
		s.expectVerdict(edge, view.Broke)
		s.viewers(edge, 40)
	})
}
